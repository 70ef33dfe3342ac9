package org.peerlog.keelworks;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.peerlog.keelworks.graph.Dice;
import org.peerlog.keelworks.graph.Parts;

/**
 * Which parts an assembly's maker lists as sources, and which it follows, by its {@link Sourcing}.
 *
 * <p>Under the benchmark's rules, a maker puts conditions on its lines. Rules that are appended to
 * the standard ones can only add sources, so there some assemblies have a {@link #consumable} or a
 * {@link #pack} beside their lines.
 */
public final class OwnSources {
  private static final double SEALED_SHARE = 0.15;
  private static final double KIT_SHARE = 0.05;
  private static final double SHARE_WITH_ADDITION = 0.5;
  private static final double BOUGHT_SHARE_OF_PACKS = 0.2;
  private static final int PACK_TIER = 1;

  private final Keelworks world;
  private final Dice marks;
  private final Dice additions;

  OwnSources(Keelworks world) {
    this.world = world;
    marks = world.dice("marks");
    additions = world.dice("additions");
  }

  /** Whether a line of one of the buyer's bills makes its part a source. */
  public boolean lists(int buyer, long part) {
    return world.hasStandardRules()
        || !(isKit(buyer, part)
            || (world.sourcing(buyer).hidesOwnParts() && Parts.maker(part) == buyer));
  }

  /** Whether such a line makes the part's sources the assembly's too. */
  public boolean follows(int buyer, long part) {
    return world.hasStandardRules() || !isSealed(buyer, part);
  }

  /** A supplier's raw part that the assembly lists and does not follow, or {@link Parts#NONE}. */
  public long consumable(long assembly) {
    return world.sourcing(Parts.maker(assembly)).seals() && hasAddition(assembly, 0)
        ? anyPart(firstSupplier(assembly), 0, assembly)
        : Parts.NONE;
  }

  /** A small assembly that this one follows and does not list, or {@link Parts#NONE}. */
  public long pack(long assembly) {
    Sourcing sourcing = world.sourcing(Parts.maker(assembly));
    if (!sourcing.hidesOwnParts() || !hasAddition(assembly, 1)) {
      return Parts.NONE;
    }
    boolean isBought = sourcing.opensKits() && additions.unit(assembly, 2) < BOUGHT_SHARE_OF_PACKS;
    return anyPart(isBought ? firstSupplier(assembly) : Parts.maker(assembly), PACK_TIER, assembly);
  }

  /** Turns a bill into the parts that the assembly lists. */
  public void keepListed(long assembly, LongList bill) {
    bill.removeIf((long part) -> !lists(Parts.maker(assembly), part));
    addIfAny(consumable(assembly), bill);
  }

  /** Turns a bill into the parts that the assembly follows. */
  public void keepFollowed(long assembly, LongList bill) {
    bill.removeIf((long part) -> !follows(Parts.maker(assembly), part));
    addIfAny(pack(assembly), bill);
  }

  boolean isSealed(int buyer, long part) {
    return world.sourcing(buyer).seals() && mark(buyer, part) < SEALED_SHARE;
  }

  boolean isKit(int buyer, long part) {
    return world.sourcing(buyer).opensKits()
        && mark(buyer, part) < SEALED_SHARE + KIT_SHARE
        && !isSealed(buyer, part);
  }

  /** Only bought parts of the tiers can have a low one, so loops stay whole. */
  private double mark(int buyer, long part) {
    boolean mayBeMarked = Parts.maker(part) != buyer && Parts.kind(part) <= Parts.TOP_TIER;
    return mayBeMarked ? marks.unit(part, buyer) : 1;
  }

  private boolean hasAddition(long assembly, int kind) {
    return world.hasStandardRules()
        && Parts.kind(assembly) > PACK_TIER
        && Parts.kind(assembly) <= Parts.TOP_TIER
        && additions.unit(assembly, kind) < SHARE_WITH_ADDITION;
  }

  /** The assembly's own maker, if it buys nothing. */
  private int firstSupplier(long assembly) {
    var bill = new LongArrayList();
    world.graph().components(assembly, bill);
    int maker = Parts.maker(assembly);
    return bill.longStream()
        .mapToInt(Parts::maker)
        .filter(it -> it != maker)
        .findFirst()
        .orElse(maker);
  }

  private long anyPart(int maker, int tier, long assembly) {
    int index = additions.below(world.graph().members().made(maker, tier), assembly, 3);
    return Parts.of(maker, Parts.programme(assembly), tier, index);
  }

  private static void addIfAny(long part, LongList parts) {
    if (part != Parts.NONE) {
      parts.add(part);
    }
  }
}
