package org.peerlog.supply.gate;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.NearPrefixes;
import org.peerlog.supply.feed.Spelling;

/**
 * Pairs some names with those of many others that are like them. They meet by their keys in an
 * external sort, so there may be any number of both. First {@link #add} all of the former, and then
 * {@link #offer} the others.
 */
final class LookAlikes {
  /** Some of a peer's names. */
  interface Names {
    /** Gives at least those that pass a test of {@link NearPrefixes}, perhaps many times. */
    void search(Predicate<String> mayBegin, Consumer<Value> action);
  }

  private static final int FILTER_BITS_PER_KEY = 256;
  private static final int MOST_FILTER_BITS = 1 << 23;

  private final Comparison staged;
  private final boolean meetsSlips;
  private final NearPrefixes prefixes = new NearPrefixes();
  private final RowSorter names;
  private final RowSorter others;
  private long keys;

  /** A Bloom filter of the added names' keys. Only the others that pass it are sorted. */
  private @Nullable BitSet filter;

  private LookAlikes(Comparison staged, boolean meetsSlips) {
    this.staged = staged;
    this.meetsSlips = meetsSlips;
    this.names = staged.newSorter();
    this.others = staged.newSorter();
  }

  /** Names meet if they have one {@linkplain Spelling#skeleton skeleton}. */
  static LookAlikes bySkeleton(Comparison staged) {
    return new LookAlikes(staged, /* meetsSlips= */ false);
  }

  /** Names meet at least if {@link #areNear}. */
  static LookAlikes bySlips(Comparison staged) {
    return new LookAlikes(staged, /* meetsSlips= */ true);
  }

  /** Whether two names differ, but only in their spelling or by one slip of the hand. */
  static boolean areNear(String one, String other) {
    return Spelling.isOneSlipApart(one, other)
        || Spelling.isOneSwapApart(one, other)
        || (!one.equals(other) && Spelling.skeleton(one).equals(Spelling.skeleton(other)));
  }

  void add(Value name, @Nullable Origin origin) {
    if (meetsSlips) {
      prefixes.addSlips(name.toString());
    } else {
      prefixes.addSpellings(name.toString());
    }
    for (String key : keysOf(name)) {
      names.add(new Value[] {sortable(key), name}, origin);
      keys++;
    }
  }

  boolean isEmpty() {
    return keys == 0;
  }

  private Set<String> keysOf(Value name) {
    return meetsSlips ? Spelling.keys(name.toString()) : Set.of(Spelling.skeleton(name.toString()));
  }

  /** It reads few of them, unless very many were added. */
  void offer(Names known) {
    if (!isEmpty()) {
      known.search(prefixes::mayBegin, this::offer);
    }
  }

  void offer(Value other) {
    BitSet bits = filter == null ? newFilter() : filter;
    filter = bits;
    for (String key : keysOf(other)) {
      if (bits.get(bitOf(key, bits))) {
        others.add(new Value[] {sortable(key), other}, null);
      }
    }
  }

  /** A key may have half of a surrogate pair, which no text has. */
  private static Value sortable(String key) {
    return Value.of(new String(key.getBytes(UTF_8), UTF_8));
  }

  /** The same for a key and its sortable form. */
  private static int bitOf(String key, BitSet bits) {
    int hash = 0;
    for (int at = 0; at < key.length(); at++) {
      char each = key.charAt(at);
      hash = 131 * hash + (Character.isSurrogate(each) ? '?' : each);
    }
    return Math.floorMod(HashCommon.mix(hash), bits.size());
  }

  private BitSet newFilter() {
    int size = Math.clamp(FILTER_BITS_PER_KEY * keys, Long.SIZE, MOST_FILTER_BITS);
    Fuel.spend(1, size / Byte.SIZE);
    var bits = new BitSet(size);
    for (RowCursor all = names.sorted(); all.next(); ) {
      bits.set(bitOf(all.row()[0].toString(), bits));
    }
    return bits;
  }

  /** The rows (name, other) that meet and pass a test, with the name's origin. They may repeat. */
  RowSorter pairs(BiPredicate<String, String> test) {
    RowSorter pairs = staged.newSorter();
    var byKey = new KeyGroups(names.sorted());
    List<StagedRow> group = List.of();
    for (RowCursor offered = others.sorted(); offered.next(); ) {
      Value[] other = offered.row();
      if (group.isEmpty() || !group.getFirst().row()[0].equals(other[0])) {
        group = byKey.take(offered.sortKey(1));
      }
      for (StagedRow name : group) {
        Fuel.spend(1, 0);
        if (test.test(name.row()[1].toString(), other[1].toString())) {
          pairs.add(new Value[] {name.row()[1], other[1]}, name.origin());
        }
      }
    }
    return pairs;
  }
}
