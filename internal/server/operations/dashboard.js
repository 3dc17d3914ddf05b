// Keeps the dashboard current without reloading it, and says so when the replica stops answering.

const UPDATE_INTERVAL_MS = 2000;
// Longer than reportTimeout in operations.go, after which a replica answers that it has no leader.
const FETCH_TIMEOUT_MS = 3000;

// Makes current equal to next. Nodes stay in the document wherever possible, and with them the
// focus, the selection and the scroll position.
function patchNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (current.nodeName !== next.nodeName || current.nodeType !== Node.ELEMENT_NODE) {
    current.replaceWith(next);
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  const currentChildren = [...current.childNodes];
  const nextChildren = [...next.childNodes];
  for (const [index, child] of nextChildren.entries()) {
    if (index < currentChildren.length) patchNode(currentChildren[index], child);
    else current.append(child);
  }
  for (const child of currentChildren.slice(nextChildren.length)) child.remove();
}

async function fetchPage() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  // A proxy may answer with a page of its own.
  if (!response.ok || !page.getElementById("stale-notice")) {
    throw new Error(`the response with status ${response.status} is not the dashboard`);
  }
  return page;
}

function markStale() {
  const badge = document.getElementById("state");
  badge.className = "badge stale";
  badge.textContent = "not updating";
  document.title = "not updating · blindcohort";
  document.getElementById("stale-notice").hidden = false;
}

async function updatePage() {
  try {
    const page = await fetchPage();
    document.title = page.title;
    patchNode(document.body, page.body);
  } catch (error) {
    console.warn(error);
    markStale();
  }
  setTimeout(updatePage, UPDATE_INTERVAL_MS);
}

setTimeout(updatePage, UPDATE_INTERVAL_MS);
