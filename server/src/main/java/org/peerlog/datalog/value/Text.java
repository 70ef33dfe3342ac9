package org.peerlog.datalog.value;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Text, kept as UTF-8: the form that it has on disk, on the wire and in JSON, and whose byte order
 * is code point order.
 */
public final class Text extends Value {
  private final byte[] utf8;
  private int hash;

  /** Takes over the array, which nobody may change afterwards. */
  public Text(byte[] utf8) {
    this.utf8 = utf8;
  }

  /** The bytes themselves, not a copy. */
  public byte[] utf8() {
    return utf8;
  }

  @Override
  public int hashCode() {
    int known = hash;
    if (known == 0) {
      known = (int) KeyedHash.of(utf8);
      hash = known;
    }
    return known;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof Text that && Arrays.equals(utf8, that.utf8));
  }

  @Override
  public String toString() {
    return new String(utf8, StandardCharsets.UTF_8);
  }
}
