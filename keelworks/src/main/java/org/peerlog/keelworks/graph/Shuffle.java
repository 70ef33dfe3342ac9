package org.peerlog.keelworks.graph;

import java.math.BigInteger;

/** A family of invertible permutations of [0, size), each sending neighbours far apart. */
public final class Shuffle {
  private final int size;
  private final long step;
  private final long inverse;

  public Shuffle(int size) {
    this.size = size;
    var modulus = BigInteger.valueOf(size);
    var golden = BigInteger.valueOf((long) (size * 0.6180339887) + 1);
    while (!golden.gcd(modulus).equals(BigInteger.ONE)) {
      golden = golden.add(BigInteger.ONE);
    }
    step = golden.longValue();
    inverse = golden.modInverse(modulus).longValue();
  }

  public int size() {
    return size;
  }

  /** Where {@code position} goes; {@code shift}, in [0, size), picks the permutation. */
  public int apply(int position, int shift) {
    return (int) ((position * step + shift) % size);
  }

  public int invert(int image, int shift) {
    return (int) (((long) image + size - shift) * inverse % size);
  }
}
