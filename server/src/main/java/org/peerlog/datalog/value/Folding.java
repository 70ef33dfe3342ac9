package org.peerlog.datalog.value;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Gives all the ways of writing one text the same key: Unicode's full folding of case
 * (NFKC_Casefold), with the four forms of I as one. Unseen characters and outer spaces do not
 * count, and a run of inner spaces counts as one.
 *
 * <p>Invariant: a text has the key of its {@code upper(trim(…))}. A key is in capitals, so for
 * plain ASCII the two are the same.
 */
public final class Folding {
  private static final Normalizer2 FOLD = Normalizer2.getNFKCCasefoldInstance();
  private static final Pattern UNSEEN =
      Pattern.compile("[\\p{Cc}\\p{Cf}&&[^\\t-\\r\\x1C-\\x1F\\x85]]");
  private static final Pattern SPACES = Pattern.compile("[\\p{Cc}\\p{Z}\\x{2800}]+");

  /** It changes whenever the keys may, so that saved ones can be made anew. */
  public static final int EDITION = 1 << 16 | UCharacter.getUnicodeVersion().getMajor();

  private Folding() {}

  public static Text keyOf(Text text) {
    // Printable ASCII with no space is folded once for each lot and part, so it is spared ICU.
    byte[] key = text.utf8().clone();
    for (int i = 0; i < key.length; i++) {
      if (key[i] <= ' ' || key[i] > '~') {
        return Value.of(keyOf(text.toString()));
      }
      key[i] = (byte) Character.toUpperCase(key[i]);
    }
    return new Text(key);
  }

  /** It is empty for a blank, and may be longer than the text. */
  public static String keyOf(String text) {
    String folded = FOLD.normalize(capitals(UNSEEN.matcher(text).replaceAll("")));
    return SPACES.matcher(capitals(folded.replace("i\u0307", "i"))).replaceAll(" ").strip();
  }

  private static String capitals(String text) {
    return UCharacter.toUpperCase(Locale.ROOT, text);
  }
}
