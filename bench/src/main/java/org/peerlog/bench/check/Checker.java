package org.peerlog.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2BooleanOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Portfolios;
import org.peerlog.keelworks.Writes;
import org.peerlog.keelworks.graph.Parts;

/** Answers any of the benchmark's questions from the generator alone. Safe to share. */
public final class Checker {

  private final Keelworks world;
  private final Writes writes;
  private final byte[][] peerNames;

  public Checker(Keelworks world, Writes writes) {
    this.world = world;
    this.writes = writes;
    peerNames = world.peers().stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /**
   * @param taken how many writes each peer had taken; negative, for a peer that the verdict left
   *     out, counts as none
   */
  public Expected expect(Ask ask, int[] taken) {
    return new Search(
            new Consortium(world, writes, each -> writes.inForce(each, taken[each.peer()])))
        .answer(ask);
  }

  /** The answer before any write. */
  public Expected expect(Ask ask) {
    return expect(ask, new int[world.scale().peers()]);
  }

  /**
   * Whether these rows could be an audit's answer from a system without snapshots, while each peer
   * went from {@code before} to {@code after} writes. The answer must have one row for every part
   * that was reachable throughout, may have one for a part that was reachable at times, and has no
   * others. Each status must be one that the part had in that time.
   */
  public boolean admits(Ask ask, long[] rowHashes, int[] before, int[] after) {
    long subject = ask.subject();
    var least =
        new Consortium(
            world, writes, each -> inForce(each, before, after, /* forMostParts= */ false));
    var most =
        new Consortium(
            world, writes, each -> inForce(each, before, after, /* forMostParts= */ true));
    LongSet required = least.sources(LongSet.of(subject)).parts();
    LongSet possible = most.sources(LongSet.of(subject)).parts();
    var given = new LongOpenHashSet(rowHashes);
    var search = new Search(most);
    List<Consortium> states = List.of(least, most);
    boolean isForm = ask.isUpstreamForm(world);
    int origin = ask.askedAt(world);
    int explained = 0;
    int findings = 0;
    for (long part : possible.toLongArray()) {
      if (isForm && part == subject) {
        continue;
      }
      Function<Consortium, Digest.Builder> row =
          state -> isForm ? search.formRow(part, origin, state, 0) : search.auditRow(part, state);
      Optional<Consortium> seen =
          states.stream()
              .filter(state -> given.contains(row.apply(state).takeRowHash()))
              .findFirst();
      if (seen.isPresent()) {
        explained++;
        findings += isForm && !seen.get().passes(part, origin) ? 1 : 0;
      } else if (required.contains(part)) {
        return false;
      }
    }
    if (!isForm) {
      return explained == rowHashes.length;
    }
    int inside = findings;
    return explained + 1 == rowHashes.length
        && states.stream()
            .anyMatch(
                state ->
                    given.contains(search.formRow(subject, origin, state, inside).takeRowHash()));
  }

  /**
   * Of the states that an amendment had, the one in which the most parts are reached, or the
   * fewest.
   */
  private boolean inForce(
      Writes.Amendment amendment, int[] before, int[] after, boolean forMostParts) {
    IntStream times = IntStream.rangeClosed(before[amendment.peer()], after[amendment.peer()]);
    return forMostParts == (amendment.change() == Writes.Change.REMOVE_COMPONENT)
        ? times.allMatch(taken -> writes.inForce(amendment, taken))
        : times.anyMatch(taken -> writes.inForce(amendment, taken));
  }

  private final class Search {
    private final Consortium consortium;
    private final Digest.Builder digest = new Digest.Builder();
    private final BitSet witnesses = new BitSet();
    private final byte[] name = new byte[Parts.NAME_LENGTH];

    Search(Consortium consortium) {
      this.consortium = consortium;
    }

    Expected answer(Ask ask) {
      if (world.hasOwnSources() && ask.form() != Ask.Form.AUDIT && ask.form() != Ask.Form.PLAIN) {
        throw new IllegalArgumentException("only audits can be checked under --own-sources");
      }
      Reach reach =
          switch (ask.form()) {
            case AUDIT, PLAIN, LEFT_RECURSIVE ->
                ask.isUpstreamForm(world) ? form(ask.subject()) : audit(ask.subject());
            case WHERE_USED -> whereUsed(ask.subject());
            case TAINTED -> products(true);
            case CLEAN -> products(false);
            case COMMON -> compare(ask, true);
            case ONLY_IN_ONE -> compare(ask, false);
            case COUNTS -> counts(ask.subject());
            case PORTFOLIO -> portfolio(ask.origin());
          };
      boolean local = ask.subject() == Parts.NONE || Parts.maker(ask.subject()) == ask.origin();
      return new Expected(digest.build(), reach.facts(), reach.hops() + (local ? 0 : 1), witnesses);
    }

    private Reach audit(long subject) {
      Reach reach = upstream(LongSet.of(subject));
      reach
          .parts()
          .forEach(
              part -> {
                auditRow(part, consortium).endRow();
                witnesses.set(Parts.maker(part));
              });
      return reach;
    }

    private Reach form(long subject) {
      Reach reach = upstream(LongSet.of(subject));
      var parts = new LongOpenHashSet(reach.parts());
      parts.add(subject);
      int origin = Parts.maker(subject);
      long inside =
          parts
              .longStream()
              .filter(part -> part != subject && !consortium.passes(part, origin))
              .count();
      parts.forEach(
          part -> {
            formRow(part, origin, consortium, part == subject ? inside : 0).endRow();
            witnesses.set(Parts.maker(part));
          });
      return reach;
    }

    /** A row for each finding of each product's own audit. */
    private Reach portfolio(int origin) {
      LongSet products = Portfolios.productsOf(world, origin);
      for (long product : products.toLongArray()) {
        LongSet parts = upstream(LongSet.of(product)).parts();
        parts.add(product);
        parts.forEach(
            part -> {
              witnesses.set(Parts.maker(part));
              if (!consortium.passes(part, origin)) {
                partAndMaker(part);
                consortium.judgement(part, origin).subList(0, 3).forEach(digest::text);
                part(product).text("finding").endRow();
              }
            });
      }
      return upstream(products);
    }

    Digest.Builder formRow(long part, int origin, Consortium state, long findingsInside) {
      partAndMaker(part);
      state.judgement(part, origin).forEach(digest::text);
      return digest.text(
          findingsInside == 0
              ? ""
              : "contains " + findingsInside + (findingsInside == 1 ? " finding" : " findings"));
    }

    Digest.Builder auditRow(long part, Consortium state) {
      return partAndMaker(part).text(state.status(part).getBytes(UTF_8));
    }

    private Reach whereUsed(long subject) {
      Reach reach = Reach.from(LongSet.of(subject), consortium.downstream(), consortium);
      reach
          .parts()
          .forEach(
              part -> {
                partAndMaker(part).endRow();
                witnesses.set(Parts.maker(part));
              });
      return reach;
    }

    private Reach products(boolean wantTainted) {
      var products = new LongOpenHashSet();
      world.graph().products(products::add);
      var known = new Long2BooleanOpenHashMap();
      products.forEach(
          product -> {
            boolean tainted = false;
            for (long part : components(product).toLongArray()) {
              tainted |=
                  known.computeIfAbsent(
                      part, (long p) -> !consortium.certified(p) || uncertifiedSources(p) > 0);
            }
            if (tainted == wantTainted) {
              part(product).endRow();
            }
          });
      Reach reach = upstream(products);
      return new Reach(reach.parts(), reach.facts() + products.size(), reach.hops());
    }

    private Reach compare(Ask ask, boolean wantCommon) {
      LongSet others = upstream(LongSet.of(ask.other())).parts();
      for (long part : upstream(LongSet.of(ask.subject())).parts().toLongArray()) {
        if (others.contains(part) == wantCommon) {
          partAndMaker(part).endRow();
        }
      }
      return upstream(LongSet.of(ask.subject(), ask.other()));
    }

    private Reach counts(long subject) {
      for (long part : components(subject).toLongArray()) {
        partAndMaker(part).integer(uncertifiedSources(part)).endRow();
      }
      return upstream(LongSet.of(subject));
    }

    private long uncertifiedSources(long part) {
      LongSet sources = upstream(LongSet.of(part)).parts();
      return sources.longStream().filter(source -> !consortium.certified(source)).count();
    }

    private LongSet components(long part) {
      var components = new LongArrayList();
      consortium.upstream().from(part, components);
      return new LongOpenHashSet(components);
    }

    private Reach upstream(LongSet seeds) {
      return consortium.sources(seeds);
    }

    private Digest.Builder part(long part) {
      Parts.writeName(part, name, 0);
      return digest.text(name);
    }

    private Digest.Builder partAndMaker(long part) {
      return part(part).text(peerNames[Parts.maker(part)]);
    }
  }
}
