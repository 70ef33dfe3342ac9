package org.peerlog.keelworks.graph;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who makes what from what, before any write. Immutable, and safe for any number of threads. */
public final class SupplyGraph {
  /** The peer whose {@code product} relation lists the product line. */
  public static final int PRODUCT_MAKER = ProductLine.MAKER;

  /** No part of a lower tier leads to a loop. */
  public static final int LOOP_ENTRY_TIER = Loops.ENTRY_TIER;

  private static final int TOP_SUBSTITUTED_TIER = 3;
  private static final double SUBSTITUTED = 0.1;

  /** Receives a part and a peer that buys it. */
  public interface Sale {
    void accept(long part, int buyer);
  }

  private final Dice substitutions;
  private final IntPredicate allowsSubstitutes;
  private final Members members;
  private final Assemblies assemblies;
  private final Fasteners fasteners;
  private final Loops loops;
  private final @Nullable LoopBranches branches;
  private final GreatLoop ring;
  private final GreatLoop braid;
  private final ProductLine productLine;
  private final List<Wiring> wirings;

  public SupplyGraph(Dice dice, Scale scale, IntPredicate allowsSubstitutes) {
    this.allowsSubstitutes = allowsSubstitutes;
    substitutions = dice.about("substitutes");
    members = new Members(dice.about("members"), scale);
    assemblies = new Assemblies(dice.about("assemblies"), members);
    fasteners = new Fasteners(dice.about("fasteners"), members);
    loops = new Loops(dice.about("loops"), members, scale.manyLoops());
    branches = scale.manyLoops() ? new LoopBranches(dice.about("branches"), members, loops) : null;
    ring = new GreatLoop.Ring(dice, members);
    braid = new GreatLoop.Braid(dice, members);
    productLine = new ProductLine(members);
    wirings =
        Stream.of(assemblies, fasteners, loops, branches, ring, braid, productLine)
            .filter(Objects::nonNull)
            .toList();
  }

  public Members members() {
    return members;
  }

  public void parts(int peer, int programme, LongConsumer out) {
    wirings.forEach(wiring -> wiring.parts(peer, programme, out));
  }

  /** Replaces the list's contents with the part's bill of materials, without repeats. */
  public void components(long part, LongList into) {
    into.clear();
    LongConsumer add =
        component -> {
          if (!into.contains(component)) {
            into.add(component);
          }
        };
    for (Wiring wiring : wirings) {
      wiring.components(part, add);
    }
  }

  /** The parts that have this one on their bill of materials, without repeats. */
  public LongList users(long part) {
    var users = new LongLinkedOpenHashSet();
    wirings.forEach(wiring -> wiring.users(part, users::add));
    return new LongArrayList(users);
  }

  /** What a buyer accepts in place of a part that it buys, or {@link Parts#NONE}. */
  public long substitute(int buyer, long part) {
    return mayBeSubstituted(part)
            && buyer != Parts.maker(part)
            && allowsSubstitutes.test(buyer)
            && substitutions.unit(part, buyer) < SUBSTITUTED
        ? neighbour(part, 1)
        : Parts.NONE;
  }

  /** Adds to a bill what the buyer accepts in place of its lines. */
  public void addSubstitutes(int buyer, LongList bill) {
    for (int i = 0, listed = bill.size(); i < listed; i++) {
      long other = substitute(buyer, bill.getLong(i));
      if (other != Parts.NONE && !bill.contains(other)) {
        bill.add(other);
      }
    }
  }

  /** The only part that this one can be a substitute for, or {@link Parts#NONE}. */
  public long standsInFor(long part) {
    return mayBeSubstituted(part) ? neighbour(part, -1) : Parts.NONE;
  }

  /** Each of a maker's parts with each other peer that buys it or accepts it instead, once. */
  public void sales(int maker, int programme, Sale out) {
    var substituteSales = new LongOpenHashSet();
    Sale once =
        (part, buyer) -> {
          if (substituteSales.add(Parts.of(buyer, 0, Parts.kind(part), Parts.index(part)))) {
            out.accept(part, buyer);
          }
        };
    assemblies.sales(
        maker,
        programme,
        (part, buyer) -> {
          (allowsSubstitutes.test(buyer) ? once : out).accept(part, buyer);
          long substitute = substitute(buyer, part);
          if (substitute != Parts.NONE) {
            once.accept(substitute, buyer);
          }
        });
    for (Wiring wiring : wirings) {
      if (wiring == assemblies || wiring == productLine) {
        continue;
      }
      wiring.parts(
          maker,
          programme,
          part -> {
            var buyers = new IntLinkedOpenHashSet();
            users(part).forEach(user -> buyers.add(Parts.maker(user)));
            buyers.remove(maker);
            buyers.forEach(buyer -> out.accept(part, buyer));
          });
    }
  }

  public void products(LongConsumer out) {
    productLine.parts(PRODUCT_MAKER, 0, out);
  }

  public long hubFastener(int programme, int number) {
    return fasteners.hub(programme, number);
  }

  /** The first part of each of a programme's recycling loops. */
  public LongStream loopStarts(int programme) {
    return IntStream.range(0, loops.count()).mapToLong(loop -> loops.link(programme, loop, 0));
  }

  /** A part of the great loop that is one cycle. */
  public long ringPart(int number) {
    return ring.part(number);
  }

  /** A part of the great loop that is many interwoven cycles. */
  public long braidPart(int number) {
    return braid.part(number);
  }

  /** Whether a part lies on one of the recycling loops that ordinary audits meet. */
  public static boolean onLoop(long part) {
    return Parts.kind(part) == Parts.LOOP;
  }

  /**
   * Whether a part is where material enters its loop. An audit passes no loop that leads to nothing
   * raw, so under the standard rules this part is listed as raw as well as having a bill.
   */
  public static boolean isScrap(long part) {
    return switch (Parts.kind(part)) {
      case Parts.LOOP -> Loops.isFirst(part);
      case Parts.RING -> Parts.index(part) == 0;
      case Parts.BRAID -> true;
      default -> false;
    };
  }

  /** The component whose removal from this part's bill may break a loop, or {@link Parts#NONE}. */
  public long breakableLink(long part) {
    return branches != null && onLoop(part) && branches.isBreakable(part)
        ? loops.next(part)
        : Parts.NONE;
  }

  private boolean mayBeSubstituted(long part) {
    return Parts.kind(part) <= TOP_SUBSTITUTED_TIER
        && members.made(Parts.maker(part), Parts.kind(part)) > 1;
  }

  private long neighbour(long part, int step) {
    int made = members.made(Parts.maker(part), Parts.kind(part));
    return part - Parts.index(part) + Math.floorMod(Parts.index(part) + step, made);
  }
}
