package org.peerlog.datalog.engine.path;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.CallHeaders;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class SitePathsTest {
  private static final Goal SOURCE =
      new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0}), Evidence.NONE);
  private static final List<SubgoalId> PATH =
      LongStream.range(0, 255).mapToObj(id -> new SubgoalId(0, id)).toList();
  private static final Directory DIRECTORY =
      new Directory(
          1,
          List.of(new NodeAddress(0, "n0", "", 0, ""), new NodeAddress(1, "n1", "", 0, "")),
          List.of(new Peer(0, Value.of("acme"), 0, 1)));

  private static final Terms TERMS =
      new Terms(
          0,
          new Route(1, 9, IntSet.of(), IntSet.of(), IntSet.of(1), LongSet.of()),
          "auditor",
          1000,
          Dates.TODAY,
          new Int2ObjectOpenHashMap<>(),
          false,
          true);

  private final AtomicLong wallMillis = new AtomicLong();
  private final Hints hints =
      PathForgeries.hints(PathSettings.of(128 << 20, 12), 1, wallMillis::get);
  private final MemoryAccount memory = new MemoryBudget(1 << 24).open(new Asker(0, "auditor"));
  private final SitePaths paths =
      new SitePaths(hints, new SitePaths.Place(1, 1, 1, TERMS, DIRECTORY), memory);
  private final CallHeader header =
      new CallHeaders(memory)
          .of(
              CallHeader.Kind.FORWARD,
              SOURCE,
              new ReturnAddress(0, 0, 0, LongList.of(), false, false, null));

  @Test
  void whereEveryCallReachesALinkFewSendTheirPaths() {
    assertThat(pathsSentByLinks(0, 2000)).isBetween(5L, 20L);
  }

  @Test
  void aLargeQueryGetsPathsForItsLaterLoopsToo() {
    pathsSentByLinks(0, 20);
    assertThat(pathsSentByLinks(20, 21)).isZero();
    LongStream.range(1000, 2000).forEach(part -> hintFor(part));
    assertThat(pathsSentByLinks(21, 22)).isOne();
  }

  @Test
  void aPathThatComesAgainHoldsLittleMemory() {
    long before = memory.reservedBytes();
    for (int i = 0; i < 2000; i++) {
      paths.hinted(0, header, 0, PathForgeries.hint(0, PATH));
      assertThat(paths.takeNotes(List.of(), Seals.NONE).checks()).hasSize(i == 0 ? 1 : 0);
    }
    assertThat(memory.reservedBytes() - before).isLessThan(1 << 20);
  }

  @Test
  void anEncodedLinkGivesItsIdOnlyForItsOwnSubgoal() {
    byte[] encoded = link(7).writeTo(new ByteWriter(64)).toArray();
    assertThat(Link.idIfFor(link(7).subgoal(), encoded)).isEqualTo(7);
    assertThat(Link.idIfFor(link(8).subgoal(), encoded)).isNull();
  }

  @Test
  void aPathThatHasOutlivedItsLifetimeIsNotShown() {
    hints.keep(link(1));
    hints.keep(link(2));
    wallMillis.set(PathSettings.LEAST_LIFETIME.toMillis());
    assertThat(hintFor(1)).isNotNull();
    wallMillis.set(PathSettings.LEAST_LIFETIME.plusMinutes(5).toMillis());
    assertThat(hintFor(2)).isNull();
  }

  @Test
  void fewCallsThatAreOnNoChainGetPastTheFilter() {
    LongStream.range(0, 5000).forEach(part -> hints.keep(link(part)));
    assertThat(LongStream.range(0, 5000)).allMatch(part -> paths.mayBeOnChain(0, binding(part)));
    assertThat(LongStream.range(5000, 105_000).filter(part -> paths.mayBeOnChain(0, binding(part))))
        .hasSizeLessThan(1500);
  }

  @ParameterizedTest(name = "a call takes {0} hops")
  @ValueSource(ints = {1, 2})
  void aLoopIsMappedFromOneOfItsFirstDeepCallsAndFromFewLaterOnes(int hopsPerCall) {
    for (long query = -9; query <= 9; query++) {
      List<Integer> mapped = new ArrayList<>();
      for (int call = 0; call < 42; call++) {
        paths.beginMessage(18 + hopsPerCall * call, 100, query);
        if (paths.mayBeOnChain(0, binding(call))) {
          mapped.add(call);
        }
      }
      assertThat(mapped).hasSizeBetween(4, 6);
      assertThat(mapped.getFirst()).isLessThan(3);
    }
  }

  @Test
  void aLongWalkAsksForNoMappingHoweverDeepItIs() {
    paths.askForNoMappings();
    for (int hops = 0; hops < 100; hops++) {
      paths.beginMessage(hops, 100, 0);
      assertThat(paths.mayBeOnChain(0, binding(hops))).isFalse();
    }
  }

  private @Nullable Row hintFor(long part) {
    return paths.mayBeOnChain(0, binding(part))
        ? paths.hintFor(header, 0, new Call(0, SOURCE, binding(part)))
        : null;
  }

  private long pathsSentByLinks(long from, long to) {
    LongStream.range(from, to).forEach(part -> hints.keep(link(part)));
    return LongStream.range(from, to).filter(part -> hintFor(part) != null).count();
  }

  private static Link link(long part) {
    return new Link(
            new LinkKey(part, 0, 0),
            new Call(0, SOURCE, binding(part)),
            Map.of(),
            0,
            Row.EMPTY,
            0,
            0)
        .withPath(PATH);
  }

  private static Row binding(long part) {
    return Row.of(Value.of(part));
  }
}
