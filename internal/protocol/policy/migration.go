package policy

import "blindcohort/internal/learning/recipe"

// parseVersion1Recipe converts the recipe table of a policy file before [firstModelFreeVersion].
func parseVersion1Recipe(table map[string]any) (recipe.Recipe, error) {
	var old recipe.Version1
	if err := convertThroughJSON(table, &old); err != nil {
		return recipe.Recipe{}, err
	}
	return old.ConvertToRecipe()
}

// newVersion1RecipeTable returns a table with the keys that [parseVersion1Recipe] requires.
func newVersion1RecipeTable() (table map[string]any, err error) {
	err = convertThroughJSON(recipe.Version1{}, &table)
	return table, err
}

// IsModelFree reports whether the format of p can describe any model. Earlier formats have a [recipe.Version1].
func (p *Policy) IsModelFree() bool { return p.GetFormatVersion() >= 5 }
