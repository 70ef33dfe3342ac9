package org.peerlog.keelworks.graph;

/** Randomness without state: the same seed and keys always give the same throw. */
public record Dice(long seed) {
  /** Independent dice for one purpose. */
  public Dice about(String purpose) {
    return new Dice(bits(purpose.hashCode()));
  }

  public long bits(long key) {
    return mix(mix(key + 0x9e3779b97f4a7c15L) ^ seed);
  }

  public long bits(long key, long other) {
    return mix(bits(key) + other * 0x9e3779b97f4a7c15L);
  }

  /** Uniform in [0, 1). */
  public double unit(long key, long other) {
    return (bits(key, other) >>> 11) * 0x1p-53;
  }

  /** Uniform in [0, bound). */
  public int below(int bound, long key, long other) {
    return (int) Math.unsignedMultiplyHigh(bits(key, other), bound);
  }

  /** The rank in [0, size) at quantile {@code unit} of a Zipf law with exponent 1. */
  public static long zipf(double unit, long size) {
    return Math.min(size - 1, (long) StrictMath.pow(size + 1.0, unit) - 1);
  }

  /** SplitMix64's finalizer. */
  public static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
