package org.peerlog.keelworks.graph;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * A part is a {@code long} that packs its maker, programme, kind and index. Its name is the maker's
 * prefix and a scrambled serial, so that related parts do not lie together in any store.
 */
public final class Parts {
  public static final int NAME_LENGTH = 12;
  public static final long NONE = -1;

  /** Kinds up to this one are tiers: 0 is raw material, and tier n is built of lower tiers. */
  public static final int TOP_TIER = 12;

  static final int FASTENER = 13;
  static final int LOOP = 14;
  static final int RING = 15;
  static final int BRAID = 16;
  static final int PRODUCT = 17;
  static final int CARRIED = 18;

  static final int MAX_PEERS = 1 << 15;
  static final int MAX_PROGRAMMES = 1 << 12;

  private static final int INDEX_BITS = 23;
  private static final int PROGRAMME_SHIFT = 28;
  private static final int SERIAL_BITS = 40;
  private static final long SERIAL_MASK = (1L << SERIAL_BITS) - 1;
  private static final long MAKER_STEP = 0x632be5abL;
  private static final long FIRST_FACTOR = 0x9e3779b97fL;
  private static final long SECOND_FACTOR = 0xbf58476d1dL;
  private static final long FIRST_INVERSE = inverse(FIRST_FACTOR);
  private static final long SECOND_INVERSE = inverse(SECOND_FACTOR);
  private static final byte[] DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".getBytes(US_ASCII);

  private Parts() {}

  public static long of(int maker, int programme, int kind, int index) {
    return (long) maker << SERIAL_BITS
        | (long) programme << PROGRAMME_SHIFT
        | (long) kind << INDEX_BITS
        | index;
  }

  public static int maker(long part) {
    return (int) (part >>> SERIAL_BITS);
  }

  public static int programme(long part) {
    return (int) (part >>> PROGRAMME_SHIFT) & (MAX_PROGRAMMES - 1);
  }

  public static int kind(long part) {
    return (int) (part >>> INDEX_BITS) & 31;
  }

  public static int index(long part) {
    return (int) part & ((1 << INDEX_BITS) - 1);
  }

  /** The part with the same maker, kind and index in another programme. */
  static long inProgramme(long part, int programme) {
    return of(maker(part), programme, kind(part), index(part));
  }

  public static String name(long part) {
    byte[] name = new byte[NAME_LENGTH];
    writeName(part, name, 0);
    return new String(name, US_ASCII);
  }

  /** The part that has this {@link #name}. */
  public static long named(String name) {
    long digits = 0;
    for (int i = 0; i < NAME_LENGTH; i++) {
      digits = i == 3 ? digits : digits << 5 | Arrays.binarySearch(DIGITS, (byte) name.charAt(i));
    }
    long maker = digits >>> SERIAL_BITS;
    long serial = (digits * SECOND_INVERSE) & SERIAL_MASK;
    serial = (serial ^ (serial >>> 20)) * FIRST_INVERSE - maker * MAKER_STEP;
    return maker << SERIAL_BITS | (serial & SERIAL_MASK);
  }

  private static long inverse(long factor) {
    return BigInteger.valueOf(factor).modInverse(BigInteger.valueOf(SERIAL_MASK + 1)).longValue();
  }

  /** Writes {@link #NAME_LENGTH} ASCII bytes. Distinct parts have distinct names. */
  public static void writeName(long part, byte[] to, int at) {
    int maker = maker(part);
    long serial = ((part + maker * MAKER_STEP) * FIRST_FACTOR) & SERIAL_MASK;
    serial = ((serial ^ (serial >>> 20)) * SECOND_FACTOR) & SERIAL_MASK;
    for (int i = 0; i < 3; i++) {
      to[at + i] = DIGITS[(maker >>> (10 - 5 * i)) & 31];
    }
    to[at + 3] = '-';
    for (int i = 0; i < 8; i++) {
      to[at + 4 + i] = DIGITS[(int) (serial >>> (35 - 5 * i)) & 31];
    }
  }
}
