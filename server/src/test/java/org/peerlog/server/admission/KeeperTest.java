package org.peerlog.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.api.Load;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.wire.BookingFrame;
import org.peerlog.datalog.engine.wire.LoadNote;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/** Twenty origins, whose queries cost them nothing, and need 10 ms each at one hub. */
class KeeperTest {
  private static final int HUB = 0;
  private static final int ORIGINS = 20;
  private static final long DEADLINE = 10_000;
  private static final long SERVICE_MILLIS = 10;

  private final List<Node> nodes = IntStream.range(0, ORIGINS + 3).mapToObj(Node::new).toList();
  private final Node hub = nodes.get(HUB);
  private final Queue<Client> atHub = new ArrayDeque<>();
  private final List<Client> clients = new ArrayList<>();
  private long now;
  private boolean isHubCutOff;
  private int bookingFrames;

  private static final class Node {
    final int id;
    final FakeAdmissionHost host = new FakeAdmissionHost();
    final Admissions admissions;

    Node(int id) {
      this.id = id;
      host.nodes = ORIGINS + 3;
      admissions = new Admissions(id, 1, host, new CompositeMeterRegistry());
    }

    void sendEngineFrame(Node to, Consumer<byte[]> lie) {
      var frame = new byte[64];
      new LoadNote(0, LoadNote.NO_NODE, 0).writeTo(frame);
      admissions.sending(to.id, frame, host.now);
      lie.accept(frame);
      assertThat(to.admissions.received(id, frame)).isFalse();
    }
  }

  private final class Client implements Queries.Client {
    final long askedAt = now;
    final Node origin;
    final List<RunningQuery> started = new ArrayList<>();
    long decidedAt = Long.MAX_VALUE;
    long endedAt = Long.MAX_VALUE;
    long worked;

    Client(Node origin) {
      this.origin = origin;
    }

    boolean wasServed() {
      return endedAt <= askedAt + DEADLINE;
    }

    boolean wasRefusedPromptly() {
      return started.isEmpty() && decidedAt < askedAt + 1000;
    }

    @Override
    public void verdict(Verdict verdict) {
      endedAt = now;
    }

    @Override
    public void confirmed() {}

    @Override
    public void refused(Queries.Busy busy) {}

    @Override
    public void rows(List<Row> rows) {}
  }

  @BeforeEach
  void learnTheHub() {
    offer(50, 10_000);
    pass(2000);
    clients.clear();
    bookingFrames = 0;
  }

  @Test
  void aLightLoadWaitsForNoRoundTrip() {
    offer(50, 10_000);
    assertThat(clients).allMatch(each -> each.wasServed() && each.decidedAt == each.askedAt);
  }

  @Test
  void aQueryThatNeedsNoOtherNodeStartsAtOnceThoughTheHubAndItsOriginAreFull() {
    offer(1000, 3000);
    assertThat(clients).anyMatch(Client::wasRefusedPromptly);
    var local = FakeAdmissionHost.readBy(Program.EMPTY, "p(1). ?- p(X).", new Asker(1, "b"), 1000);
    assertThat(nodes.get(1).admissions.admit(local).toCompletableFuture())
        .isCompletedWithValueMatching(RunningQuery.class::isInstance);
  }

  @Test
  void aBusyOriginsBookingsRideOnItsQueriesFrames() {
    for (int i = 0; i < 500; i++, pass(20)) {
      ask(nodes.get(1));
    }
    assertThat(clients).allMatch(Client::wasServed);
    assertThat(bookingFrames).isZero();
  }

  @Test
  void aBurstFromManyOriginsThatFitsIsServedWhole() {
    burst(600);
    assertThat(clients).allMatch(Client::wasServed);
  }

  @Test
  void theExcessOfABurstThatOnlyTheHubSeesIsRefusedPromptly() {
    burst(4000);
    assertOverloadWasHandled();
  }

  @Test
  void aFloodThatFillsOnlyTheHubGetsNoBystanderAtItsOriginRefused() {
    List<Client> bystanders = new ArrayList<>();
    for (int i = 0; i < 4000; i++, pass(5)) {
      ask(nodes.get(1));
      if (i % 200 == 0) {
        ask(nodes.get(1), new Asker(ORIGINS + 1, "bystander"));
        bystanders.add(clients.getLast());
      }
    }
    pass(DEADLINE);
    assertThat(clients).filteredOn(Client::wasRefusedPromptly).hasSizeGreaterThan(1000);
    assertThat(bystanders.stream().filter(Client::wasServed).count()).isEqualTo(bystanders.size());
    assertOverloadWasHandled();
  }

  @Test
  void aBurstOfOtherTokensBesideABusyOneStillNeedsTheHubsLeave() {
    for (int i = 0; i < 1000; i++, pass(12)) {
      ask(nodes.get(1));
    }
    for (int i = 0; i < 4000; i++) {
      ask(nodes.get(1), new Asker(ORIGINS + 1 + i % 100, "auditor"));
      pass(i % 20 == 0 ? 1 : 0);
    }
    pass(DEADLINE);
    assertOverloadWasHandled();
  }

  @Test
  void aMemberThatBooksAndNeverRunsGetsNoOtherRefused() {
    for (int i = 0; i < 100; i++) {
      for (Node liar : nodes.subList(ORIGINS + 1, ORIGINS + 3)) {
        liar.sendEngineFrame(hub, new LoadNote.Claim(60_000, 0)::writeTo);
      }
      offer(50, 100);
    }
    pass(DEADLINE);
    assertThat(clients).allMatch(Client::wasServed);
  }

  @Test
  void aMemberThatClaimsManyFreeQueriesGetsNoOtherMadeLate() {
    for (int i = 0; i < 1000; i++, pass(1)) {
      nodes.getLast().sendEngineFrame(hub, new LoadNote.Claim(255, 255)::writeTo);
    }
    burst(4000);
    assertOverloadWasHandled();
  }

  @Test
  void aNodeThatNoQueryNeedsCannotBecomeAKeeper() {
    Node liar = nodes.getLast();
    for (int i = 0; i < 50; i++) {
      for (Node origin : nodes.subList(1, ORIGINS + 1)) {
        liar.sendEngineFrame(
            origin,
            frame -> {
              new LoadNote(0, liar.id, 0).writeTo(frame);
              LoadNote.writeBusyPercent(frame, 100);
              new LoadNote.Offer(0, 3000).writeTo(frame);
            });
      }
      offer(50, 100);
    }
    assertThat(clients).allMatch(each -> each.wasServed() && each.decidedAt == each.askedAt);
  }

  @Test
  void aLightLoadGoesOnWithoutAKeeperThatIsLost() {
    isHubCutOff = true;
    nodes.forEach(node -> node.admissions.lost(HUB));
    offer(50, 10_000);
    assertThat(clients).allMatch(each -> !each.started.isEmpty() && each.decidedAt == each.askedAt);
  }

  @Test
  void aKeeperThatIsOnlySilentLetsALightLoadInButNoCrowd() {
    isHubCutOff = true;
    offer(50, 3000);
    pass(1000);
    assertThat(clients).allMatch(each -> !each.started.isEmpty());
    clients.clear();
    burst(4000);
    assertThat(clients).filteredOn(Client::wasRefusedPromptly).hasSizeGreaterThan(3200);
  }

  @Test
  void placesWhoseReleaseWasLostAreFreedByTheNextClaim() {
    nodes.get(1).sendEngineFrame(hub, new LoadNote.Claim(500, 0)::writeTo);
    offer(50, 1000);
    burst(600);
    assertThat(clients).allMatch(Client::wasServed);
  }

  @Test
  void aBookingFrameThatIsCutShortIsMalformed() {
    byte[] frame = new BookingFrame.Ask(List.of(new BookingFrame.Wish(1, DEADLINE, 500))).encode();
    assertThatThrownBy(() -> hub.admissions.received(1, Arrays.copyOf(frame, frame.length - 1)))
        .isInstanceOf(MalformedException.class);
  }

  private void assertOverloadWasHandled() {
    assertThat(
            clients.stream()
                .filter(each -> !each.wasServed() && !each.wasRefusedPromptly())
                .count())
        .isZero();
    assertThat(clients.stream().filter(Client::wasServed).count()).isGreaterThan(250);
  }

  private void burst(int queries) {
    for (int i = 0; i < queries; i++) {
      ask(nodes.get(1 + i % ORIGINS));
      pass(i % 20 == 0 ? 1 : 0);
    }
    pass(DEADLINE);
  }

  private void offer(int perSecond, long millis) {
    for (long end = now + millis; now < end; pass(1000 / perSecond)) {
      ask(nodes.get(1 + clients.size() % ORIGINS));
    }
  }

  private void ask(Node origin) {
    ask(origin, new Asker(origin.id, "auditor"));
  }

  private void ask(Node origin, Asker asker) {
    var client = new Client(origin);
    clients.add(client);
    var _ =
        origin
            .admissions
            .admit(FakeAdmissionHost.question(asker, DEADLINE))
            .thenAccept(
                admission -> {
                  client.decidedAt = now;
                  if (admission instanceof RunningQuery query) {
                    client.started.add(query);
                    query.start(client);
                    atHub.add(client);
                    if (!isHubCutOff) {
                      origin.sendEngineFrame(hub, _ -> {});
                    }
                  }
                });
  }

  private void pass(long millis) {
    for (long end = now + millis; now < end; ) {
      now++;
      nodes.forEach(node -> node.host.now = now);
      if (!isHubCutOff && atHub.peek() instanceof Client client) {
        serve(client);
      }
      for (Node node : nodes) {
        if (now % Admissions.TICK_MILLIS == 0) {
          node.admissions.tick();
        }
        for (var sent = node.host.sent.poll(); sent != null; sent = node.host.sent.poll()) {
          bookingFrames++;
          var _ =
              isHubCutOff || nodes.get(sent.getKey()).admissions.received(node.id, sent.getValue());
        }
      }
    }
  }

  private void serve(Client client) {
    RunningQuery query = client.started.getFirst();
    hub.admissions.worked(
        query.id, client.origin.id, 1, /* isLong= */ false, /* canWait= */ false, 1);
    if (++client.worked == SERVICE_MILLIS) {
      atHub.remove();
      hub.sendEngineFrame(client.origin, _ -> {});
      query.progress(HUB, Load.NONE);
      query.verdict(FakeAdmissionHost.COMPLETE);
    }
  }
}
