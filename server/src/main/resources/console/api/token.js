// The read-only form of a token. Whoever runs a node sees the tokens that are sent to it, and the
// replica's host is not trusted to write. The Java client's `Tokens` works it out in the same way.

const WHOLE_PREFIX = "plg_";
const READ_ONLY_PREFIX = "plr_";

/**
 * Any other kind of bearer token, or one that is read-only already, is returned as it is.
 *
 * @param {string} token
 * @returns {Promise<string>}
 */
export async function readOnlyToken(token) {
  if (!token.startsWith(WHOLE_PREFIX)) return token;
  const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(token));
  const base64 = btoa(String.fromCharCode(...new Uint8Array(hash)));
  return READ_ONLY_PREFIX + base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}
