package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.CallHeaders;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** What replies and proofs give away. Link 0, at peer a, was mapped with five successors at b. */
class LinkHostTest {
  private static final Goal SOURCE =
      new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0, 1}), Evidence.NONE);
  private static final String CALLS =
      ".export source. source(A, P, M) :- bom(A, C, S), source@S(C, P, M). bom(0, 1, b). ";
  private static final String ANSWERS = "source(A, C, S) :- bom(A, C, S). ";
  private static final String FOUR_MORE = "bom(0, 2, b). bom(0, 3, b). bom(0, 4, b). bom(0, 5, b).";
  private static final int ASKER = 0;
  private static final Tickets.Scope SCOPE = new Tickets.Scope(7, ASKER, 0, 0);
  private static final long NONCE = 99;
  private static final Directory DIRECTORY =
      new Directory(
          1,
          List.of(new NodeAddress(0, "n0", "", 0, ""), new NodeAddress(1, "n1", "", 0, "")),
          List.of(new Peer(0, Value.of("a"), 0, 1), new Peer(1, Value.of("b"), 1, 0)));

  private final MemoryAccount memory = new MemoryBudget(1 << 24).open(new Asker(0, "auditor"));
  private final Hints hints = PathForgeries.hints(PathSettings.of(1 << 20, 2), 1, () -> 0);

  @Test
  void aCheckThatComesAgainIsNotEncryptedAgainUnderTheSameNonce() {
    LinkHost host = newHost();

    assertThat(replies(host, first(), CALLS)).hasSize(1);
    assertThat(replies(host, second(), CALLS)).hasSize(1);
    assertThat(replies(host, first(), CALLS + FOUR_MORE)).isEmpty();
  }

  @Test
  void theLengthOfAReplyDoesNotShowHowManySuccessorsAreStillCalled() {
    byte[] one = replies(newHost(), first(), CALLS).getFirst();
    byte[] five = replies(newHost(), first(), CALLS + FOUR_MORE).getFirst();

    assertThat(opened(one)).hasSize(1);
    assertThat(opened(five)).hasSize(5);
    assertThat(one).hasSameSizeAs(five);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartShowsItsBindingOnlyIfTheCallerAnswersWithIt(boolean doesAnswer) {
    LinkHost host = newHost();
    long proof = proofOfSecond(host, doesAnswer ? ANSWERS + CALLS : CALLS);

    assertThat(start(host, ASKER, proof))
        .isEqualTo(new SitePaths.Started(second().subgoal(), doesAnswer));
  }

  @Test
  void aTrueProofStartsNothingForAnotherNode() {
    LinkHost host = newHost();
    long proof = proofOfSecond(host, CALLS);

    assertThat(start(host, ASKER + 1, proof)).isNull();
    assertThat(start(host, ASKER, proof)).isNotNull();
  }

  private long proofOfSecond(LinkHost host, String rulesOfFirst) {
    assertThat(replies(host, second(), CALLS)).hasSize(1);
    return opened(replies(host, first(), rulesOfFirst).getFirst()).getFirst().ticket().proof();
  }

  private SitePaths.@Nullable Started start(LinkHost host, int node, long proof) {
    var address = new ReturnAddress(node, 0, 0, LongList.of(), false, false, null);
    CallHeader header = new CallHeaders(memory).of(CallHeader.Kind.FORWARD, SOURCE, address);
    return host.started(header, 0, second().name(), proof);
  }

  private List<Tickets.Successor> opened(byte[] replyOfFirst) {
    var tickets = new Tickets();
    return requireNonNull(
        tickets.unlock(tickets.issue(first().key(), SCOPE).ofCall(), NONCE, replyOfFirst));
  }

  private List<byte[]> replies(LinkHost host, Link link, String rules) {
    Peer peer = requireNonNull(DIRECTORY.peer(link.subgoal().peer()));
    var workspace = new Workspace(new ExpansionCache(1 << 16, 1));
    var query =
        new QueryContext(DIRECTORY, peer, Dates.TODAY, EngineLimits.usual(0), memory, workspace);
    Program program = Program.parse(rules);
    var at = new PeerContext(query, peer, new RulesOnly(program), Planner.of(program), _ -> {});
    var _ =
        host.reply(
            new SitePaths.Check(SCOPE, link.name()), NONCE, link, at, SitePaths.RecordSource.NONE);

    List<byte[]> locked = new ArrayList<>();
    host.takeReplies(
        NONCE, (letter, _) -> letter.replies().forEach(each -> locked.add(each.locked())));
    return locked;
  }

  /** With a cipher of its own, since one refuses to use a key and a nonce twice. */
  private LinkHost newHost() {
    return new LinkHost(PathForgeries.hints(PathSettings.OFF, 0, () -> 0), memory, _ -> {});
  }

  private Link first() {
    Map<Call, LinkKey> successors = new LinkedHashMap<>();
    for (int part = 1; part <= 5; part++) {
      Link successor = link(1, part, Map.of());
      successors.put(successor.subgoal(), successor.key());
    }
    return link(0, 0, successors);
  }

  private Link second() {
    return link(1, 1, Map.of());
  }

  private Link link(int peer, int part, Map<Call, LinkKey> successors) {
    var call = new Call(peer, SOURCE, Row.of(Value.of(part)));
    return new Link(hints.keyOf(call), call, successors, 0, Row.EMPTY, 0, 0);
  }

  private record RulesOnly(
      Program program, Program currentProgram, long version, long epoch, long generation)
      implements Snapshot {
    RulesOnly(Program program) {
      this(program, program, 1, 1, 1);
    }

    @Override
    public Page read(Index index, Value[] key) {
      return Page.EMPTY;
    }

    @Override
    public boolean isUnchanged(int keyHash, long otherVersion) {
      return true;
    }
  }
}
