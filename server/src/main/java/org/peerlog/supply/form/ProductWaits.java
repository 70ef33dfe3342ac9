package org.peerlog.supply.form;

import static java.util.stream.Collectors.joining;
import static org.peerlog.supply.form.ProductSets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Which of a verdict's missing peers each product needs.
 *
 * <p>Invariant: a product that contains an {@linkplain AwaitedParts awaited part} names some peer.
 * That is the part's maker if it is missing. Otherwise the maker's rules may have asked any missing
 * peer, such as a certifier, and they are all named.
 */
final class ProductWaits {
  private static final int ENTRY_BYTES = 24;

  private final ProductSets sets;

  /** In order. */
  private final List<String> peers;

  /** For each of those, the products that need it. */
  private final int[] needing;

  private final int waiting;

  /** The parts that need a missing peer, or contain one that does. */
  private final BitSet inDoubt = new BitSet();

  ProductWaits(
      Judgement judgement,
      Products products,
      AwaitedParts awaited,
      List<Missing> missing,
      MemoryAccount memory) {
    sets = products.sets;
    peers = missing.stream().map(Missing::peer).distinct().sorted().toList();
    Map<Row, IntSet> byMaker = new HashMap<>();
    List<IntSet> byPeer = new ArrayList<>();
    for (String peer : peers) {
      byPeer.add(new IntOpenHashSet(0));
      byMaker.put(Row.of(Value.of(peer)), byPeer.getLast());
    }
    var forAll = new IntOpenHashSet();
    Parts parts = judgement.parts();
    for (int part = 0; !peers.isEmpty() && part < parts.size(); part++) {
      Fuel.spend(1, 0);
      IntSet its = byMaker.get(parts.encodedMakerOf(part));
      if (its != null || awaited.isAwaited(part)) {
        inDoubt.set(part);
        if ((its == null ? forAll : its).add(products.containment().productsWith(part))) {
          memory.reserve(ENTRY_BYTES);
        }
      }
    }
    products.containment().addAllAbove(inDoubt);
    int unexplained = union(forAll.intStream());
    needing =
        byPeer.stream()
            .mapToInt(its -> union(IntStream.concat(its.intStream(), IntStream.of(unexplained))))
            .toArray();
    waiting = union(IntStream.of(needing));
  }

  /** Whether the complete answer might have more of this part, or of anything inside it. */
  boolean isInDoubt(int part) {
    return inDoubt.get(part);
  }

  /** The set of the products that need any. */
  int waiting() {
    return waiting;
  }

  /** Empty if it needs none. */
  String peersOf(int place) {
    if (waiting == EMPTY || !sets.has(waiting, place)) {
      return "";
    }
    Fuel.spend(peers.size(), 0);
    return join(
        IntStream.range(0, peers.size())
            .filter(peer -> sets.has(needing[peer], place))
            .mapToObj(peers::get));
  }

  /** Cut short if they would not fit in a text. A peer may be called by a blank name. */
  static String join(Stream<String> names) {
    String all =
        names.map(name -> name.isEmpty() ? "\"\"" : name).distinct().collect(joining(", "));
    return Outcome.sentences(List.of(all));
  }

  private int union(IntStream some) {
    some.forEach(sets::add);
    return sets.finish();
  }
}
