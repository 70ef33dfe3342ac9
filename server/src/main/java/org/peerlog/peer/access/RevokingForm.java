package org.peerlog.peer.access;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.peerlog.client.Tokens;

/**
 * The form of a token with which its holder revokes at a replica, whose host must not see the whole
 * token. It lies between the other two: the whole token gives this form, this gives the read-only
 * form, and neither step can be reversed. So a replica checks it against the hash that it keeps.
 *
 * <p>The read-only form is the token's SHA-256. This form is that hash's <i>midstate</i> after its
 * first block, which holds all of the secret, and then the rest of the token, which is public.
 */
public final class RevokingForm {
  private static final String PREFIX = "plv_";
  private static final Pattern FORM = Pattern.compile(PREFIX + "([\\w-]{43})(\\w+)");
  private static final int BLOCK_BYTES = 64;
  private static final int MIDSTATE_BYTES = 32;

  /** Its place in {@link SHA256Digest#getEncodedState}. */
  private static final int MIDSTATE_AT = 16;

  private RevokingForm() {}

  /** Empty unless it is a whole token with its marks. */
  public static Optional<String> of(String token) {
    if (!token.startsWith(Tokens.PREFIX) || token.length() <= BLOCK_BYTES) {
      return Optional.empty();
    }
    byte[] state = stateAfterFirstBlock(token.getBytes(US_ASCII));
    byte[] midstate = Arrays.copyOfRange(state, MIDSTATE_AT, MIDSTATE_AT + MIDSTATE_BYTES);
    return Optional.of(
        PREFIX
            + Base64.getUrlEncoder().withoutPadding().encodeToString(midstate)
            + token.substring(BLOCK_BYTES));
  }

  /** Any other kind of bearer token is returned as it is. */
  public static String toReadOnly(String bearer) {
    Matcher form = FORM.matcher(bearer);
    if (!form.matches()) {
      return bearer;
    }
    byte[] state = stateAfterFirstBlock(new byte[BLOCK_BYTES]);
    byte[] midstate = Base64.getUrlDecoder().decode(form.group(1));
    System.arraycopy(midstate, 0, state, MIDSTATE_AT, MIDSTATE_BYTES);
    var digest = new SHA256Digest(state);
    byte[] rest = form.group(2).getBytes(US_ASCII);
    digest.update(rest, 0, rest.length);
    byte[] hash = new byte[digest.getDigestSize()];
    digest.doFinal(hash, 0);
    return Tokens.readOnlyWithHash(hash);
  }

  private static byte[] stateAfterFirstBlock(byte[] input) {
    var digest = new SHA256Digest();
    digest.update(input, 0, BLOCK_BYTES);
    return digest.getEncodedState();
  }
}
