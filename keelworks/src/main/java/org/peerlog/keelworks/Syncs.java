package org.peerlog.keelworks;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.keelworks.Writes.Amendment;
import org.peerlog.keelworks.Writes.Change;
import org.peerlog.keelworks.graph.Dice;
import org.peerlog.keelworks.graph.Parts;

/**
 * What members change from one night to the next: each sync amends about 0.1% of the certificates
 * and of the lines, whether or not any audit reaches them. It is a pure function of the part.
 */
final class Syncs {
  static final int MOST = 10;

  private static final int LOTS = 1000;

  /**
   * Four lots in a thousand come to about one line in a thousand, since assemblies have several.
   */
  private static final Change[] CHANGES = {
    Change.CERTIFICATE,
    Change.ADD_COMPONENT,
    Change.ADD_COMPONENT,
    Change.REMOVE_COMPONENT,
    Change.REMOVE_COMPONENT
  };

  private final Keelworks world;
  private final Dice dice;

  Syncs(Keelworks world) {
    this.world = world;
    dice = world.dice("syncs");
  }

  /** Its slot is the negative of its sync's number, which is from 1. */
  @Nullable Amendment of(long part) {
    int lot = dice.below(LOTS, part, 0);
    if (lot >= MOST * CHANGES.length || Parts.kind(part) > Parts.TOP_TIER) {
      return null;
    }
    int slot = -1 - lot / CHANGES.length;
    Change change = CHANGES[lot % CHANGES.length];
    int maker = Parts.maker(part);
    if (change == Change.CERTIFICATE) {
      return world.paperwork().standard(part) == null
          ? null
          : new Amendment(world.certifier(maker), slot, change, part, Parts.NONE);
    }
    var bill = new LongArrayList();
    world.graph().components(part, bill);
    if (Parts.kind(part) == 0 || bill.size() < 2) {
      return null;
    } else if (change == Change.ADD_COMPONENT) {
      int tier = addedTier(Parts.kind(part));
      long added =
          Parts.of(maker, Parts.programme(part), tier, Parts.index(part) % made(maker, tier));
      return bill.contains(added) ? null : new Amendment(maker, slot, change, part, added);
    }
    // A substitute is another fact, which would have to go with its line.
    return bill.longStream().anyMatch(each -> world.graph().substitute(maker, each) != Parts.NONE)
        ? null
        : new Amendment(maker, slot, change, part, bill.getLong(dice.below(bill.size(), part, 1)));
  }

  /** The assemblies to which a sync could add that component. */
  void forEachAdder(long component, LongConsumer out) {
    int maker = Parts.maker(component);
    for (int tier = 1; tier <= Parts.TOP_TIER; tier++) {
      if (addedTier(tier) == Parts.kind(component)) {
        int step = made(maker, addedTier(tier));
        for (int index = Parts.index(component); index < made(maker, tier); index += step) {
          out.accept(Parts.of(maker, Parts.programme(component), tier, index));
        }
      }
    }
  }

  static int addedTier(int assemblyTier) {
    return Math.min(2, assemblyTier - 1);
  }

  private int made(int maker, int tier) {
    return world.graph().members().made(maker, tier);
  }
}
