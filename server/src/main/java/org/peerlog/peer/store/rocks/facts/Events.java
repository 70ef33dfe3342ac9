package org.peerlog.peer.store.rocks.facts;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * An event says that a fact was added or removed at a version. A fact holds at a version if its
 * last event up to then added it, so writing never needs to read. An event is a byte string:
 *
 * <pre>
 * | index id | leading value, less its last 4 bits | those bits | other cells | version, added |
 * |--------------------- bucket -------------------|--- slot ---|--- rest ----|---- stamp -----|
 * </pre>
 *
 * <p>Invariant: each part delimits itself. So in byte order the events of a bucket, of a key and of
 * a fact are contiguous, a fact's are oldest first, and a removal is before an addition of the same
 * version.
 */
public final class Events {
  public static final int SLOTS = 16;
  static final int ALL_SLOTS = (1 << SLOTS) - 1;
  static final int STAMP_BYTES = Long.BYTES;
  static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

  /** Stands for the leading value of a relation with no columns. */
  static final Value NO_LEAD = Value.of("");

  private static final int SLOT_MASK = SLOTS - 1;

  /** A leading value starts with a varint: this for an integer, or its text's length plus one. */
  private static final int INT_TAG = 0;

  private static final byte NOT_UTF8 = (byte) 0xFF;

  private static final int LEAD = MetadataKeys.SPACE_BYTES;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Events() {}

  /** The bucket of a leading value, with room for more bytes after it. */
  public static byte[] bucket(int indexId, Value lead, int room) {
    if (!(lead instanceof Int number)) {
      return textBucket(indexId, asText(lead), room);
    }
    var key = new byte[LEAD + 1 + Long.BYTES + room];
    INTS.set(key, 0, indexId);
    LONGS.set(key, LEAD + 1, number.value() & ~SLOT_MASK);
    return key;
  }

  /**
   * The bytes of a leading value that is not an integer. A date or a decimal is stored as if it
   * were text: a byte that UTF-8 never has, and then its usual form. That ends in a zero, so its
   * slot is 0.
   */
  public static byte[] asText(Value lead) {
    return lead instanceof Text text
        ? text.utf8()
        : new ByteWriter(16).putByte(NOT_UTF8).putValue(lead).toArray();
  }

  private static byte[] textBucket(int indexId, byte[] utf8, int room) {
    int tag = utf8.length + 1;
    int from = LEAD + (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(tag)) / 7;
    var key = new byte[from + utf8.length + room];
    INTS.set(key, 0, indexId);
    for (int at = LEAD; at < from; at++, tag >>>= 7) {
      key[at] = (byte) (at == from - 1 ? tag : tag | 0x80);
    }
    if (utf8.length > 0) {
      System.arraycopy(utf8, 0, key, from, utf8.length);
      key[from + utf8.length - 1] &= (byte) ~SLOT_MASK;
    }
    return key;
  }

  public static int slot(Value lead) {
    if (lead instanceof Text text) {
      return text.utf8().length == 0 ? 0 : text.utf8()[text.utf8().length - 1] & SLOT_MASK;
    }
    return lead instanceof Int number ? (int) number.value() & SLOT_MASK : 0;
  }

  /** What the events of the facts that match a key start with. */
  public static byte[] prefix(int indexId, Value[] key) {
    if (key.length == 0) {
      return MetadataKeys.space(indexId);
    }
    byte[] rest = encodeRest(key);
    byte[] prefix = bucket(indexId, key[0], 1 + rest.length);
    prefix[prefix.length - rest.length - 1] = (byte) slot(key[0]);
    System.arraycopy(rest, 0, prefix, prefix.length - rest.length, rest.length);
    return prefix;
  }

  /** What the rests of the facts that match a key start with. */
  static byte[] encodeRest(Value[] key) {
    var out = new ByteWriter(32);
    for (int i = 1; i < key.length; i++) {
      out.putValue(key[i]);
    }
    return out.toArray();
  }

  /** Where the slot is in an event; the length of a bucket's own key. */
  public static int bucketLength(byte[] key) {
    var in = new ByteReader(key, LEAD, key.length);
    int tag = in.getInt();
    return in.position() + (tag == INT_TAG ? Long.BYTES : tag - 1);
  }

  public static Value lead(byte[] event) {
    return lead(event, event[bucketLength(event)]);
  }

  static Value lead(byte[] bucket, int slot) {
    var in = new ByteReader(bucket, LEAD, bucket.length);
    int tag = in.getInt();
    if (tag == INT_TAG) {
      return new Int(in.getLong() | slot);
    }
    byte[] utf8 = in.getRaw(tag - 1);
    if (utf8.length > 0) {
      utf8[utf8.length - 1] |= (byte) slot;
    }
    return utf8.length > 0 && utf8[0] == NOT_UTF8
        ? new ByteReader(utf8, 1, utf8.length).getValue()
        : new Text(utf8);
  }

  public static long stamp(long version, boolean added) {
    return version << 1 | (added ? 1 : 0);
  }

  public static long stamp(byte[] event) {
    return (long) LONGS.get(event, factLength(event));
  }

  static void setStamp(byte[] event, long stamp) {
    LONGS.set(event, factLength(event), stamp);
  }

  public static long version(long stamp) {
    return stamp >>> 1;
  }

  public static boolean added(long stamp) {
    return (stamp & 1) == 1;
  }

  static int factLength(byte[] event) {
    return event.length - STAMP_BYTES;
  }

  public static boolean sameFact(byte[] a, byte[] b) {
    return a.length == b.length && Arrays.equals(a, 0, factLength(a), b, 0, factLength(b));
  }

  /**
   * The events that some version from {@code oldestVersion} on depends on.
   *
   * @param events in order, with each fact's whole history so far
   */
  static List<byte[]> needed(List<byte[]> events, long oldestVersion) {
    List<byte[]> needed = new ArrayList<>(events.size());
    for (byte[] event : events) {
      keepIfNeeded(needed, event, oldestVersion);
    }
    return needed;
  }

  /** One step of {@link #needed}. */
  static void keepIfNeeded(List<byte[]> needed, byte[] event, long oldestVersion) {
    long stamp = stamp(event);
    boolean holds =
        !needed.isEmpty() && sameFact(needed.getLast(), event) && added(stamp(needed.getLast()));
    if (holds && !added(stamp) && version(stamp) <= oldestVersion) {
      needed.removeLast();
    } else if (holds != added(stamp)) {
      needed.add(event);
    }
  }

  public static boolean sameBucket(byte[] a, byte[] b) {
    int length = bucketLength(a);
    return length <= b.length && Arrays.equals(a, 0, length, b, 0, length);
  }

  /** Whether an event starts with a prefix, and is not before {@code from}. */
  static boolean isInRange(byte[] event, byte[] prefix, byte[] from) {
    return MetadataKeys.startsWith(event, prefix) && ORDER.compare(event, from) >= 0;
  }
}
