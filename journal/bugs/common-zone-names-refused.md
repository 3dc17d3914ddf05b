# Common names of the home's own zone were refused

An independent tester of the spool and the readers found that the new check of a `timezone` column refused `Eastern Time`, `ET`, `W. Europe Standard Time` and `n/a`, which 39375743 read correctly.

Such names are now compared with the home's zone, and a placeholder states nothing. `TestCommonZoneNamesAreComparedWithTheHomeZone` shows it.
