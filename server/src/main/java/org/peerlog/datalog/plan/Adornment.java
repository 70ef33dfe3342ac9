package org.peerlog.datalog.plan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.KeyedHash;
import org.peerlog.datalog.value.MalformedException;

/**
 * A binding pattern: for each column, whether the caller gives its value, wants it back, or does
 * not care. A wanted column says where in the answer it goes, so that a tail call may reorder
 * columns and still be forwarded.
 */
public final class Adornment {
  /** Given by the caller, and differing from call to call. */
  public static final byte BOUND = -1;

  /** Given by the caller, and traceable to a constant: there will be few values. */
  public static final byte FIXED = -2;

  public static final byte IGNORED = -3;

  /** A place in an answer is one signed byte. */
  public static final int MOST_WANTED = Byte.MAX_VALUE + 1;

  private final byte[] columns;
  private final int given;
  private final int wanted;
  private final int hash;

  /**
   * @param columns each one of the constants above, or a place in the answer
   */
  public Adornment(byte[] columns) {
    this.columns = columns;
    int givenCount = 0;
    int wantedCount = 0;
    for (int i = 0; i < columns.length; i++) {
      givenCount += isGiven(i) ? 1 : 0;
      wantedCount += columns[i] >= 0 ? 1 : 0;
    }
    this.given = givenCount;
    this.wanted = wantedCount;
    this.hash = (int) KeyedHash.of(columns);
  }

  public static Adornment readFrom(ByteReader in) {
    var adornment = new Adornment(in.getRaw(in.getInt(Byte.MAX_VALUE)));
    var places = new BitSet();
    for (byte column : adornment.columns) {
      if (column < IGNORED || column >= adornment.wanted || (column >= 0 && places.get(column))) {
        throw new MalformedException("not a binding pattern");
      }
      if (column >= 0) {
        places.set(column);
      }
    }
    return adornment;
  }

  public void writeTo(ByteWriter out) {
    out.putBytes(columns);
  }

  /** The same pattern, for values that differ from call to call. */
  public Adornment unfixed() {
    byte[] bound = columns.clone();
    for (int i = 0; i < bound.length; i++) {
      bound[i] = isGiven(i) ? BOUND : bound[i];
    }
    return new Adornment(bound);
  }

  public int arity() {
    return columns.length;
  }

  /** The width of a binding. */
  public int given() {
    return given;
  }

  /** The width of an answer. */
  public int wanted() {
    return wanted;
  }

  public byte column(int column) {
    return columns[column];
  }

  public boolean isGiven(int column) {
    return columns[column] == BOUND || columns[column] == FIXED;
  }

  public boolean givesSameColumnsAs(Adornment other) {
    return arity() == other.arity()
        && IntStream.range(0, arity()).allMatch(i -> isGiven(i) == other.isGiven(i));
  }

  /**
   * For each place in this one's answer, that of the same column in the other's. Null unless the
   * other, which has the same arity, wants them all.
   */
  public int @Nullable [] placesIn(Adornment wider) {
    var places = new int[wanted];
    for (int i = 0; i < columns.length; i++) {
      if (columns[i] >= 0 && wider.columns[i] < 0) {
        return null;
      }
      if (columns[i] >= 0) {
        places[columns[i]] = wider.columns[i];
      }
    }
    return places;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Adornment that && Arrays.equals(columns, that.columns);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  /** As in the literature: b for bound and f for free, and _ for a column that nobody wants. */
  @Override
  public String toString() {
    return IntStream.range(0, columns.length)
        .mapToObj(i -> isGiven(i) ? "b" : columns[i] == IGNORED ? "_" : "f")
        .collect(Collectors.joining());
  }
}
