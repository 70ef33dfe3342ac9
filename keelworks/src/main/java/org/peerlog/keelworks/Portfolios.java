package org.peerlog.keelworks;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.peerlog.keelworks.graph.Dice;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.Scale;

/**
 * The products that each member lists under the standard rules, and checks every night.
 *
 * <p>They have the main job's mix of sizes, and lie in as few programmes as hold them. A member has
 * 5,000 if peers average 20 million facts, and fewer in proportion below that.
 */
public final class Portfolios {
  private static final int FULL_PRODUCTS = 5000;
  private static final double FULL_FACTS_PER_PEER = 2e7;

  private Portfolios() {}

  public static LongSet productsOf(Keelworks world, int peer) {
    Scale scale = world.scale();
    double share = Math.min(1, scale.facts() / FULL_FACTS_PER_PEER / scale.peers());
    Dice dice = world.dice("portfolios");
    int firstProgramme = dice.below(scale.programmes(), peer, -1);
    int[] taken = new int[Parts.TOP_TIER + 1];
    var products = new LongLinkedOpenHashSet();
    for (int i = 0; i < FULL_PRODUCTS * share; i++) {
      int tier = Audits.tier(dice.unit(peer, i));
      int made = world.graph().members().made(peer, tier);
      int number = taken[tier]++;
      int programme = (firstProgramme + number / made) % scale.programmes();
      products.add(Parts.of(peer, programme, tier, number % made));
    }
    return products;
  }
}
