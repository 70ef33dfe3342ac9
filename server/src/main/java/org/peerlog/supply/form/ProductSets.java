package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;

/**
 * Sets of products, each known by a number. A product is known by its place among the {@link
 * Products}.
 *
 * <p>Invariant: equal sets have one number. Millions of parts share far fewer sets, so each is kept
 * once, and most unions are of a set with itself.
 */
final class ProductSets {
  static final int EMPTY = 0;

  // A set is the words of its bitmap that are not 0, in order, each after its index.
  private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;
  private static final VarHandle INDEXES =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final RowSet sets;
  private final Row view = new Row();

  // The set that is being made.
  private final long[] words;
  private final IntList usedWords = new IntArrayList();
  private final byte[] encoded;

  /** A set that belongs to it, and is not in {@link #words}. */
  private int deferred = EMPTY;

  ProductSets(int products, MemoryAccount memory) {
    int length = Math.ceilDiv(products, Long.SIZE);
    memory.reserve(2L * ENTRY_BYTES * length);
    words = new long[length];
    encoded = new byte[ENTRY_BYTES * length];
    sets = new RowSet(memory);
    sets.add(0, Row.EMPTY);
  }

  /** Adds a set to the one that is being made. Until {@link #finish}, no other can be made. */
  void add(int set) {
    if (set != deferred && set != EMPTY) {
      forEachWord(deferred, this::addWord);
      deferred = set;
    }
  }

  void addProduct(int place) {
    addWord(place / Long.SIZE, 1L << place);
  }

  /** Returns the set that was being made, and begins an empty one. */
  int finish() {
    int last = deferred;
    deferred = EMPTY;
    if (usedWords.isEmpty()) {
      return last;
    }
    forEachWord(last, this::addWord);
    return encode();
  }

  int only(int place) {
    addProduct(place);
    return finish();
  }

  int union(int one, int other) {
    add(one);
    add(other);
    return finish();
  }

  int minus(int set, int other) {
    if (set == EMPTY || other == EMPTY) {
      return set;
    }
    forEachWord(set, this::addWord);
    forEachWord(other, (index, word) -> words[index] &= ~word);
    return encode();
  }

  int intersection(int one, int other) {
    return minus(one, minus(one, other));
  }

  /** Each set is found first, since finding one may make sets of its own. */
  int unionOf(IntList some, IntUnaryOperator setOf) {
    for (int i = 0; i < some.size(); i++) {
      var _ = setOf.applyAsInt(some.getInt(i));
    }
    for (int i = 0; i < some.size(); i++) {
      add(setOf.applyAsInt(some.getInt(i)));
    }
    return finish();
  }

  boolean has(int set, int place) {
    Row row = sets.row(set, view);
    int low = 0;
    for (int high = row.length() / ENTRY_BYTES; low < high; ) {
      int middle = (low + high) >>> 1;
      int at = row.from() + ENTRY_BYTES * middle;
      int order = (int) INDEXES.get(row.bytes(), at) - place / Long.SIZE;
      if (order == 0) {
        return ((long) WORDS.get(row.bytes(), at + Integer.BYTES) & (1L << place)) != 0;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle;
    }
    return false;
  }

  /** Gives the places in order. */
  void forEach(int set, IntConsumer action) {
    forEachWord(
        set,
        (index, word) -> {
          Fuel.spend(Long.bitCount(word), 0);
          for (long left = word; left != 0; left &= left - 1) {
            action.accept(index * Long.SIZE + Long.numberOfTrailingZeros(left));
          }
        });
  }

  /** Every set's number is below this. */
  int count() {
    return sets.size();
  }

  private interface WordAction {
    void accept(int index, long word);
  }

  private void forEachWord(int set, WordAction action) {
    if (set == EMPTY) {
      return;
    }
    Row row = sets.row(set, view);
    byte[] bytes = row.bytes();
    Fuel.spend(1 + row.length() / (ENTRY_BYTES * Long.SIZE), 0);
    for (int at = row.from(), end = row.to(); at < end; at += ENTRY_BYTES) {
      action.accept((int) INDEXES.get(bytes, at), (long) WORDS.get(bytes, at + Integer.BYTES));
    }
  }

  private void addWord(int index, long word) {
    if (words[index] == 0) {
      usedWords.add(index);
    }
    words[index] |= word;
  }

  private int encode() {
    usedWords.unstableSort(null);
    int length = 0;
    for (int i = 0; i < usedWords.size(); i++) {
      int index = usedWords.getInt(i);
      if (words[index] != 0) {
        INDEXES.set(encoded, length, index);
        WORDS.set(encoded, length + Integer.BYTES, words[index]);
        length += ENTRY_BYTES;
        words[index] = 0;
      }
    }
    usedWords.clear();
    return number(length);
  }

  /** The length is the tag, since a row would otherwise be taken for a longer that it begins. */
  private int number(int length) {
    return RowSet.numberOf(sets.add(length, view.wrap(encoded, 0, length)));
  }
}
