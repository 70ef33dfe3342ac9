// Who is signed in. The token lives in this tab's session storage, and never stays in the address.

const KEY = "peerlog.session";

/** The console's own address: parameters in the fragment, which browsers send to no server. */
export function address() {
  return new URLSearchParams(location.hash.slice(1));
}

/** The address that this page last gave itself. */
let ownAddress;

export function setAddress(parameters) {
  ownAddress = String(new URLSearchParams(parameters));
  history.replaceState(null, "", `#${ownAddress}`);
}

/** Whether the address names a peer or a question that is not the one on show. */
export function isAnotherLink() {
  const link = address();
  return (link.has("peer") || link.has("ask")) && String(link) !== ownAddress;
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
  sessionStorage.setItem(KEY, JSON.stringify({ peer, token }));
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
