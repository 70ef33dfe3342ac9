// Who is signed in. The token lives in this tab's session storage, and never stays in the address.

const KEY = "peerlog.session";

/** The console's own address: parameters in the fragment, which browsers send to no server. */
export function address() {
  return new URLSearchParams(location.hash.slice(1));
}

export function setAddress(parameters) {
  history.replaceState(null, "", `#${new URLSearchParams(parameters)}`);
}

/** Signs in from `#peer=…&token=…`, if the address is such a link, and says whether it was. */
export function adoptLinkToken() {
  const link = address();
  if (!link.has("peer") || !link.has("token")) return false;
  startSession(link.get("peer"), link.get("token"));
  link.delete("token");
  setAddress(link);
  return true;
}

export function startSession(peer, token) {
  const before = JSON.parse(sessionStorage.getItem(KEY));
  if (before?.peer !== peer || before.token !== token) sessionStorage.setItem(KEY, JSON.stringify({ peer, token }));
}

/**
 * Keeps what was typed or chosen across a reload. It ends with the session, as the tab's history does not.
 * @param {"query" | "asked" | "product" | "signIn"} name
 * @param {string} text
 */
export function keep(name, text) {
  const session = savedSession();
  if (session) sessionStorage.setItem(KEY, JSON.stringify({ ...session, [name]: text }));
}

/**
 * @param {"query" | "asked" | "product" | "signIn"} name
 * @returns {string | undefined}
 */
export function kept(name) {
  return savedSession()?.[name];
}

/** None if the address names another peer: a shared link must not be asked in the wrong place. */
export function savedSession() {
  const session = JSON.parse(sessionStorage.getItem(KEY));
  const wanted = address().get("peer");
  return wanted === null || wanted === session?.peer ? session : null;
}

export function endSession() {
  sessionStorage.removeItem(KEY);
}
