package org.peerlog.keelworks.graph;

import static org.peerlog.keelworks.graph.Parts.TOP_TIER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The ordinary bills of materials, in tiers.
 *
 * <p>The edges that leave one peer's parts of one tier are numbered, shuffled and cut into lots,
 * one for each supplier and shelf. A second shuffle spreads a lot over the parts on that shelf.
 * Both shuffles can be inverted, which is how a maker knows its buyers without the whole graph.
 */
final class Assemblies implements Wiring {
  /** For each tier, the least breadth and the Pareto exponent; chosen to give the answer sizes. */
  private static final double[][] BREADTH = {
    {1, 1},
    {1.2, 1.8},
    {1.2, 1.8},
    {1.2, 1.8},
    {1.3, 1.8},
    {1.5, 1.8},
    {1.8, 2},
    {1.9, 2.6},
    {2.9, 3},
    {3.5, 4},
    {5.2, 8},
    {10.4, 16},
    {36, 48}
  };

  private static final double IN_HOUSE = 0.5;
  private static final double OCCASIONAL = 0.05;

  /** Where in a supplier's range a component is taken from. */
  private enum Shelf {
    NEXT_TIER(0.62, 1, 1),
    LOWER_TIER(0.14, 2, 1),
    /** One part in 512 is a catalogue item: these are the much-shared sub-assemblies. */
    CATALOGUE(0.24, 1, 512);

    final double share;
    final int tiersDown;
    final int stride;

    Shelf(double share, int tiersDown, int stride) {
      this.share = share;
      this.tiersDown = tiersDown;
      this.stride = stride;
    }
  }

  /** The edges that leave one peer's parts of one tier. */
  private record Bills(int skip, int firstEdge, Shuffle edges, int[] lotStarts, List<Lot> lots) {}

  /** The shuffled edges from {@code start} up to {@code start + size}, which share a shelf. */
  private record Lot(
      int buyer, int buyerTier, int start, int size, int maker, int tier, int stride, Shuffle on) {}

  private final Dice dice;
  private final Members members;
  private final Breadths[] breadths = new Breadths[TOP_TIER + 1];
  private final Bills[][] bills;

  /** For each maker and tier, the lots that draw on it, in order of buyer. */
  private final List<List<Lot>> orders = new ArrayList<>();

  Assemblies(Dice dice, Members members) {
    this.dice = dice;
    this.members = members;
    for (int tier = 1; tier <= TOP_TIER; tier++) {
      breadths[tier] = new Breadths(BREADTH[tier][0], BREADTH[tier][1], dice.bits(tier));
    }
    var shelves = new ArrayList<Shuffle[]>();
    for (int peer = 0; peer < members.count(); peer++) {
      for (int tier = 0; tier <= TOP_TIER; tier++) {
        int made = members.made(peer, tier);
        orders.add(new ArrayList<>());
        shelves.add(
            new Shuffle[] {
              new Shuffle(made), new Shuffle(Math.ceilDiv(made, Shelf.CATALOGUE.stride))
            });
      }
    }
    bills = new Bills[members.count()][TOP_TIER + 1];
    for (int peer = 0; peer < members.count(); peer++) {
      for (int tier = 1; tier <= TOP_TIER; tier++) {
        bills[peer][tier] = layOut(peer, tier, shelves);
      }
    }
  }

  @Override
  public void parts(int peer, int programme, LongConsumer out) {
    for (int tier = 0; tier <= TOP_TIER; tier++) {
      for (int index = 0; index < members.made(peer, tier); index++) {
        out.accept(Parts.of(peer, programme, tier, index));
      }
    }
  }

  @Override
  public void components(long part, LongConsumer out) {
    int tier = Parts.kind(part);
    if (tier == 0 || tier > TOP_TIER) {
      return;
    }
    int programme = Parts.programme(part);
    Bills own = bills[Parts.maker(part)][tier];
    int shift = edgeShift(own, Parts.maker(part), programme, tier);
    int position = own.skip + Parts.index(part);
    int end = breadths[tier].firstEdge(position + 1);
    for (int edge = breadths[tier].firstEdge(position); edge < end; edge++) {
      int shuffled = own.edges.apply(edge - own.firstEdge, shift);
      Lot lot = own.lots.get(Members.floorIndex(own.lotStarts, shuffled));
      int index = lot.on.apply(shuffled - lot.start, lotShift(lot, programme)) * lot.stride;
      out.accept(Parts.of(lot.maker, programme, lot.tier, index));
    }
  }

  @Override
  public void users(long part, LongConsumer out) {
    if (Parts.kind(part) > TOP_TIER) {
      return;
    }
    int programme = Parts.programme(part);
    int index = Parts.index(part);
    for (Lot lot : orders.get(key(Parts.maker(part), Parts.kind(part)))) {
      if (index % lot.stride != 0) {
        continue;
      }
      int first = lot.on.invert(index / lot.stride, lotShift(lot, programme));
      for (int position = first; position < lot.size; position += lot.on.size()) {
        Bills theirs = bills[lot.buyer][lot.buyerTier];
        int shift = edgeShift(theirs, lot.buyer, programme, lot.buyerTier);
        int edge = theirs.edges.invert(lot.start + position, shift) + theirs.firstEdge;
        int user = breadths[lot.buyerTier].owner(edge) - theirs.skip;
        out.accept(Parts.of(lot.buyer, programme, lot.buyerTier, user));
      }
    }
  }

  /** Each of a maker's parts with each other peer that buys it, once; far cheaper than users. */
  void sales(int maker, int programme, SupplyGraph.Sale out) {
    var seen = new BitSet();
    for (int tier = 0; tier < TOP_TIER; tier++) {
      int buyer = -1;
      for (Lot lot : orders.get(key(maker, tier))) {
        if (lot.buyer != buyer) {
          buyer = lot.buyer;
          seen.clear();
        }
        int shift = lotShift(lot, programme);
        for (int position = 0; position < lot.size && buyer != maker; position++) {
          int index = lot.on.apply(position, shift) * lot.stride;
          if (!seen.get(index)) {
            seen.set(index);
            out.accept(Parts.of(maker, programme, tier, index), buyer);
          }
        }
      }
    }
  }

  private Bills layOut(int peer, int tier, List<Shuffle[]> shelves) {
    int skip = dice.below(Breadths.PERIOD, key(peer, tier), -1);
    int firstEdge = breadths[tier].firstEdge(skip);
    int edges = breadths[tier].firstEdge(skip + members.made(peer, tier)) - firstEdge;
    int[] suppliers = members.suppliers(peer);
    double[] shares = shares(suppliers.length);
    var lots = new ArrayList<Lot>();
    // A random start makes rounding fair to suppliers whose share is under one edge.
    double cut = dice.unit(key(peer, tier), -2) * 0.998 + 0.001;
    for (int source = 0; source < shares.length; source++) {
      int maker = source == 0 ? peer : suppliers[source - 1];
      for (Shelf shelf : Shelf.values()) {
        int start = (int) cut;
        cut += edges * shares[source] * shelf.share;
        if ((int) cut > start) {
          int from = Math.max(0, tier - shelf.tiersDown);
          Shuffle on = shelves.get(key(maker, from))[shelf == Shelf.CATALOGUE ? 1 : 0];
          var lot = new Lot(peer, tier, start, (int) cut - start, maker, from, shelf.stride, on);
          lots.add(lot);
          orders.get(key(maker, from)).add(lot);
        }
      }
    }
    int[] starts = lots.stream().mapToInt(Lot::start).toArray();
    return new Bills(skip, firstEdge, new Shuffle(edges), starts, lots);
  }

  /** The share of components made in house, and then the share bought from each supplier. */
  private static double[] shares(int suppliers) {
    int regular = Math.min(suppliers, Members.REGULAR_SUPPLIERS);
    double occasional = suppliers > regular ? OCCASIONAL : 0;
    double total = IntStream.rangeClosed(1, regular).mapToDouble(rank -> 1 / (rank + 4.0)).sum();
    double[] shares = new double[1 + suppliers];
    shares[0] = IN_HOUSE;
    for (int rank = 1; rank <= suppliers; rank++) {
      double ofBought =
          rank <= regular
              ? (1 - occasional) / (rank + 4.0) / total
              : occasional / (suppliers - regular);
      shares[rank] = (1 - IN_HOUSE) * ofBought;
    }
    return shares;
  }

  private int edgeShift(Bills of, int peer, int programme, int tier) {
    return dice.below(of.edges.size(), key(peer, tier), programme);
  }

  private int lotShift(Lot lot, int programme) {
    long lotKey = (key(lot.buyer, lot.buyerTier) + 1L) << 32 | lot.start;
    return dice.below(lot.on.size(), lotKey, programme);
  }

  private static int key(int peer, int tier) {
    return peer * (TOP_TIER + 1) + tier;
  }
}
