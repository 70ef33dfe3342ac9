package org.peerlog.value;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/** A 64-bit integer. */
public record Int(long value) implements Value {
  @Override
  public int hashCode() {
    return (int) HashCommon.mix(value);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Int that && value == that.value;
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
