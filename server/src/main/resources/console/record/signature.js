// A record's signature, a compact JSON Web Signature. docs/records.md defines it.

/** How a certificate's P-256 public key begins, one character to a byte. */
const KEY_START = atob("MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgA=");
const KEY_BYTES = 91;
const ES256 = { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" };

/**
 * The fingerprint of the key that signed this content, or null if the signature is false.
 * @param {string} signature
 * @param {string} content the record's content hash
 * @returns {Promise<string | null>}
 */
export async function signerOf(signature, content) {
  try {
    const [header, claims, proof] = signature.split(".");
    const certificate = decode(JSON.parse(decode(header)).x5c[0]);
    const start = certificate.indexOf(KEY_START);
    const encodedKey = bytes(certificate.slice(start, start + KEY_BYTES));
    const key = await crypto.subtle.importKey("spki", encodedKey, ES256, false, ["verify"]);
    const isSound = await crypto.subtle.verify(ES256, key, bytes(decode(proof)), bytes(`${header}.${claims}`));
    if (!isSound || JSON.parse(decode(claims)).content !== content) return null;
    return await sha256(encodedKey);
  } catch {
    return null;
  }
}

/**
 * @param {string} signature a sound one
 * @returns {Record<string, number>} a screen's declared values, and how many parts have each
 */
export function signedValues(signature) {
  return JSON.parse(new TextDecoder().decode(bytes(decode(signature.split(".")[1])))).values ?? {};
}

/**
 * In lower-case hex.
 * @param {Uint8Array<ArrayBuffer>} input
 * @returns {Promise<string>}
 */
export async function sha256(input) {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", input));
  return Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @param {string} base64 in either alphabet
 * @returns {string} one character to a byte
 */
function decode(base64) {
  return atob(base64.replaceAll("-", "+").replaceAll("_", "/"));
}

/**
 * @param {string} characters
 * @returns {Uint8Array<ArrayBuffer>}
 */
function bytes(characters) {
  return Uint8Array.from(characters, (each) => each.charCodeAt(0));
}
