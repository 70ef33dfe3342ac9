package org.peerlog.keelworks.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;

/**
 * How many parts each member makes, and whom it buys from. Peer 0 is the largest and the most
 * popular supplier; sizes fall geometrically to a tenth of its size.
 */
public final class Members {
  static final int REGULAR_SUPPLIERS = 20;
  private static final int OCCASIONAL_SUPPLIERS = 5;
  private static final double FACTS_PER_PART = 4.23;
  private static final double TIER_RATIO = 0.55;

  private final Dice dice;
  private final int count;
  private final int partsPerProgramme;
  private final int[][] suppliers;

  /** For each tier, the number of its parts made by all earlier peers, in one programme. */
  private final int[][] before = new int[Parts.TOP_TIER + 1][];

  Members(Dice dice, Scale scale) {
    this.dice = dice;
    count = scale.peers();
    partsPerProgramme = (int) (scale.factsPerProgramme() / FACTS_PER_PART);
    double[] weights = new double[count];
    Arrays.setAll(weights, peer -> StrictMath.pow(10, -peer / (count - 1.0)));
    double total = Arrays.stream(weights).sum();
    for (int tier = 0; tier <= Parts.TOP_TIER; tier++) {
      double parts = partsPerProgramme * (1 - TIER_RATIO) * StrictMath.pow(TIER_RATIO, tier);
      before[tier] = new int[count + 1];
      for (int peer = 0; peer < count; peer++) {
        int made = (int) Math.max(1, Math.round(parts * weights[peer] / total));
        before[tier][peer + 1] = before[tier][peer] + made;
      }
    }
    suppliers = new int[count][];
    Arrays.setAll(suppliers, this::chooseSuppliers);
  }

  public int count() {
    return count;
  }

  /** How many parts of a tier a peer makes in each programme. */
  public int made(int peer, int tier) {
    return before[tier][peer + 1] - before[tier][peer];
  }

  /** How many parts of a tier all peers make in each programme. */
  public int made(int tier) {
    return before[tier][count];
  }

  /** The part with this number when a tier's parts are counted through all peers. */
  public long numbered(int programme, int tier, int number) {
    int peer = floorIndex(before[tier], number);
    return Parts.of(peer, programme, tier, number - before[tier][peer]);
  }

  int number(long part) {
    return before[Parts.kind(part)][Parts.maker(part)] + Parts.index(part);
  }

  int partsPerProgramme() {
    return partsPerProgramme;
  }

  /** The regular suppliers, most used first, and then a few occasional ones. */
  int[] suppliers(int peer) {
    return suppliers[peer];
  }

  /** Distinct peers, each a supplier of the one before where it has one left to choose. */
  int[] supplyChain(long key, int length) {
    var chain = new IntLinkedOpenHashSet();
    int peer = dice.below(count, key, -1);
    chain.add(peer);
    for (int draw = 0; chain.size() < Math.min(length, count); draw++) {
      var open = new IntArrayList(suppliers[peer]);
      open.removeAll(chain);
      int next =
          open.isEmpty()
              ? dice.below(count, key, draw)
              : open.getInt(dice.below(open.size(), key, draw));
      if (chain.add(next)) {
        peer = next;
      }
    }
    return chain.toIntArray();
  }

  private int[] chooseSuppliers(int peer) {
    var chosen = new IntLinkedOpenHashSet();
    int wanted = Math.min(count - 1, REGULAR_SUPPLIERS + OCCASIONAL_SUPPLIERS);
    for (int draw = 0; chosen.size() < wanted; draw++) {
      int supplier =
          chosen.size() < REGULAR_SUPPLIERS
              ? (int) Dice.zipf(dice.unit(peer, draw), count)
              : dice.below(count, peer, draw);
      if (supplier != peer) {
        chosen.add(supplier);
      }
    }
    return chosen.toIntArray();
  }

  /** The last position in an ascending array whose value is at most {@code value}. */
  static int floorIndex(int[] ascending, int value) {
    int low = 0;
    for (int length = ascending.length; length > 1; ) {
      int half = length >>> 1;
      low += ascending[low + half] <= value ? half : 0;
      length -= half;
    }
    return low;
  }
}
