package org.peerlog.datalog.engine;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongFunction;
import org.peerlog.keelworks.graph.Parts;

/**
 * Gives Keelworks deep bills inside each maker. Each assembly gets up to {@code -Dlevels}
 * sub-assemblies, one within another, and each of its lines moves to any of them, or with {@code
 * -Dinnermost=true} to the last. The calls between makers stay the same, but a call's depth now
 * says little of what lies below it.
 */
final class InnerLevels {
  private static final int MOST = Integer.getInteger("levels", 0);
  private static final boolean IS_INNERMOST = Boolean.getBoolean("innermost");

  /** Bits of a part's index that are free among hundreds of peers. */
  private static final int LEVEL_SHIFT = 19;

  private static final long LEVEL_MASK = 15L << LEVEL_SHIFT;

  private InnerLevels() {}

  /**
   * @param flatBills gives a new list for each part of Keelworks
   */
  static LongArrayList billOf(long part, LongFunction<LongArrayList> flatBills) {
    if (MOST == 0 || Parts.kind(part) > Parts.TOP_TIER) {
      return flatBills.apply(part);
    }
    long assembly = part & ~LEVEL_MASK;
    long level = (part & LEVEL_MASK) >> LEVEL_SHIFT;
    LongArrayList bill = flatBills.apply(assembly);
    boolean hasDeeper = bill.longStream().anyMatch(line -> levelOf(assembly, line) > level);
    bill.removeIf(line -> levelOf(assembly, line) != level);
    if (hasDeeper) {
      bill.add(assembly | (level + 1) << LEVEL_SHIFT);
    }
    return bill;
  }

  private static int levelOf(long assembly, long line) {
    long draw = HashCommon.murmurHash3(assembly);
    int last = Math.floorMod(draw, MOST + 1);
    return IS_INNERMOST ? last : Math.floorMod(HashCommon.murmurHash3(draw + line), last + 1);
  }
}
