package org.peerlog.datalog.engine.collection;

/** How the plain part of {@link Ints}, {@link Longs} and {@link Bytes} grows. */
final class Growth {
  /** Beyond so many elements, pages cost less than copying. */
  static final int MOST_PLAIN = 2048;

  private Growth() {}

  /** The first of 8, 32, 128 and so on that has room for that index. */
  static int lengthFor(int index) {
    int length = 8;
    while (length <= index) {
      length *= 4;
    }
    return length;
  }
}
