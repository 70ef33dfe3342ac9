package org.peerlog.engine.path;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.peerlog.directory.Directory;
import org.peerlog.directory.NodeAddress;
import org.peerlog.directory.Peer;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.engine.wire.CallHeaders;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.fairness.Asker;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.plan.Adornment;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Goal;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Date;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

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

  private final Hints hints = new Hints(PathSettings.usual(), 1);
  private final MemoryAccount memory = new MemoryBudget(1 << 24).open(new Asker(0, "auditor"));
  private final SitePaths paths =
      new SitePaths(hints, DIRECTORY, memory, Date.of(LocalDate.EPOCH), 0);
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
    LongStream.range(1000, 2000).forEach(part -> paths.pathBeyond(header, 0, 0, binding(part)));
    assertThat(pathsSentByLinks(21, 22)).isOne();
  }

  @Test
  void aPathThatHasBeenReportedHoldsNoMemory() {
    long before = memory.reservedBytes();
    for (int i = 0; i < 2000; i++) {
      paths.hinted(header, 0, PATH);
      assertThat(paths.takeNotes().hints()).hasSize(1);
    }
    assertThat(memory.reservedBytes() - before).isLessThan(1 << 20);
  }

  @Test
  void anEncodedLinkGivesItsIdOnlyForItsOwnSubgoal() {
    byte[] encoded = link(7).writeTo(new ByteWriter(64)).toArray();
    assertThat(Link.idIfFor(link(7).subgoal(), encoded)).isEqualTo(7);
    assertThat(Link.idIfFor(link(8).subgoal(), encoded)).isNull();
  }

  private long pathsSentByLinks(long from, long to) {
    LongStream.range(from, to).forEach(part -> hints.keep(link(part)));
    return LongStream.range(from, to)
        .filter(part -> paths.pathBeyond(header, 0, 0, binding(part)) != null)
        .count();
  }

  private static Link link(long part) {
    return new Link(part, new Call(0, SOURCE, binding(part)), Map.of(), Row.EMPTY, 0)
        .withPath(PATH);
  }

  private static Row binding(long part) {
    return Row.of(Value.of(part));
  }
}
