package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.Value;

/**
 * Sites that stay open for long. The origin is on node 0, and b, on node 2, keeps its site while it
 * waits for c, on node 4.
 */
class SiteLeaseTest {
  private static final String PRICES =
      """
      price(bolt, 3). price(nut, 4). spare(1).
      quote(P) :- wanted@c(K), price(K, P).
      """;
  private static final String BOTH = "?- price@b(bolt, B), quote@b(P).";

  private final Peers peers =
      new Peers(
          ".export own. own(nut, 9).",
          ".export price, quote, spare." + PRICES,
          ".export wanted. wanted(nut).");
  private final List<Message> sent = new ArrayList<>();

  @Test
  void aQueryThatOutlastsTheLeaseCompletesInOneAttempt() {
    var answer = askAndKeepOpen(BOTH);
    peers.pass(55_000);
    peers.release();
    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("3 4");
    assertThat(answer.verdict().stats().attempts()).isOne();
  }

  @Test
  void aSiteWhoseOriginIsSilentGivesItsMemoryBackAndTheQueryStillCompletes() {
    var answer = askAndKeepOpen("?- N = count { P : quote@b(P) }, not quote@b(3).");
    peers.hold((from, to) -> from == 0 || to == 0 || to == 4);
    long before = peers.memory(2).heldBytes();
    peers.pass(33_000);
    assertThat(peers.memory(2).heldBytes()).isLessThan(before);
    assertThat(peers.node(2).footprint().openSites()).isZero();

    peers.release();
    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("1");
  }

  @Test
  void onlyTheOriginRenewsALease() {
    askAndKeepOpen(BOTH);
    peers.hold((from, to) -> from == 0 || to == 4);
    var renewal = new Message.Renew(sent.getFirst().query(), sent.getFirst().attempt());
    for (int second = 0; second < 33; second++) {
      peers.node(2).receive(4, new Codec().encode(renewal));
      peers.pass(1000);
    }
    assertThat(peers.node(2).footprint().openSites()).isZero();
  }

  @Test
  void aDeadOriginsSitesAreNoLoadAndGoWhenItIsBack() {
    peers.stopServing(); // So no version is kept, which would speak up by itself.
    peers.hold((_, to) -> to == 0);
    peers.start(BOTH, false, false);
    peers.pass(10);
    peers.node(2).lost(0);
    assertThat(peers.node(2).footprint().sites()).isOne();
    assertThat(peers.node(2).footprint().openSites()).isZero();

    peers.restart(0);
    peers.loseWhatIsHeld();
    peers.node(2).restored(0);
    peers.pass(10);
    assertThat(peers.node(2).footprint().sites()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".export price to c.", ".export price. .mode price(?, +)."})
  void aNewCallToAnOpenSiteMeetsTheCurrentExports(String exports) {
    var answer = askAndKeepOpen("?- price@b(bolt, B), wanted@c(K), B > 0, price@b(K, P).");
    peers.supersede('b', exports + " price(bolt, 3). price(nut, 4).");
    peers.release();
    assertThat(peers.finish(answer).missing()).containsExactly("b denied");
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aCallThatWasLetInGetsNoMoreAnswersOnceItsExportIsWithdrawn() {
    var answer = askAndKeepOpen("?- quote@b(P).");
    peers.supersede('b', ".export price." + PRICES);
    peers.release();
    assertThat(peers.finish(answer).missing()).containsExactly("b denied");
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aCallAboutAnotherDayEndsWithItsRelationsExport() {
    var answer = askAndKeepOpen("?- form__on_day__quote@b(P, 2027-02-01).");
    peers.supersede('b', ".export price." + PRICES);
    peers.release();
    assertThat(peers.finish(answer).missing()).containsExactly("b denied");
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aDossierEndsWithTheExportOfEvidence() {
    String evidence = "evidence(P, certified, raw, 0, 0, 0, 0) :- wanted@c(P).";
    var audited = new Peers("", ".export evidence. " + evidence, ".export wanted. wanted(nut).");
    audited.hold((_, to) -> to == 4);
    var answer = audited.start("?- form__dossier@b(nut, K, E, _, _, _, _, _).", false, false);
    audited.pass(20);
    audited.supersede('b', evidence);
    audited.release();
    assertThat(audited.finish(answer).missing()).containsExactly("b denied");
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void anAuditorsOpenQueryLosesWhatItsOwnPeerWithdraws() {
    var answer = askAndKeepOpen("?- wanted@c(K), own(K, P).");
    peers.supersede('a', "own(nut, 9).");
    peers.release();
    assertThat(peers.finish(answer).missing()).containsExactly("a denied");
    assertThat(answer.rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?- wanted@c(K), not own(K, 1).",
        "?- wanted@c(K), not own(K, 9).",
        "?- wanted@c(K), own@a(K, P).",
        "?- wanted@c(K), N = count { P : own(K, P) }.",
        "r(K, P) :- own(K, P). ?- wanted@c(K), r(K, P).",
        "at(a). ?- wanted@c(K), at(A), own@A(K, P)."
      })
  void howeverItsTextReadsThat(String query) {
    var answer = askAndKeepOpen(query);
    peers.supersede('a', "own(nut, 9).");
    peers.release();
    assertThat(peers.finish(answer).missing()).containsExactly("a denied");
    assertThat(answer.rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".export price to c.", ".export price. .mode price(?, +)."})
  void aRelationThatIsDerivedForTheFormsIsNarrowedWithItsSource(String exports) {
    var answer =
        askAndKeepOpen(
            """
            ?- form__on_day__price@b(bolt, B, today), wanted@c(K), B > 0,
               form__on_day__price@b(K, P, today).
            """);
    peers.supersede('b', exports + " price(bolt, 3). price(nut, 4).");
    peers.release();
    assertThat(peers.finish(answer).missing()).containsExactly("b denied");
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aPeerThatGoesBackToAnEarlierVersionHasThatVersionsExports() {
    peers.write();
    var answer = askAndKeepOpen("?- quote@b(P).");
    peers.restoreFirstVersion('b', ".export price." + PRICES);
    peers.release();
    assertThat(peers.finish(answer).missing()).isNotEmpty();
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aProofShowsNoPremiseThatHasBeenWithdrawn() {
    peers.hold((_, to) -> to == 4);
    var answer = peers.start("?- quote@b(P).", false, true);
    peers.pass(20);
    peers.supersede('b', ".export quote." + PRICES);
    peers.release();
    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(peers.heardBy('a')).doesNotContain("price");
  }

  @Test
  void changesThatTakeNothingFromAQueryCostItNoAttempt() {
    var answer = askAndKeepOpen(BOTH);
    peers.supersede('b', ".export price, quote." + PRICES);
    peers.useDirectoryAt(_ -> true, SiteLeaseTest::withANewcomer);
    peers.release();
    assertThat(peers.finish(answer).rows()).containsExactly("3 4");
    assertThat(answer.verdict().stats().attempts()).isOne();
  }

  @Test
  void aFormerHostGetsNothingFromASiteThatItHasKeptOpen() {
    var answer = askAndKeepOpen("?- quote@b(P).");
    peers.useDirectoryAt(node -> node >= 2 && node < 4, SiteLeaseTest::withTheOriginMoved);
    peers.release();
    peers.pass(2000);
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void whatAnOpenSiteGivesIsLoggedWithinSecondsAndOnlyOnce() {
    var answer = askAndKeepOpen(BOTH);
    peers.pass(5000);
    assertThat(peers.disclosed()).containsExactlyInAnyOrder("b price 1 1", "b quote 1 0");
    peers.pass(10_000);
    peers.release();
    peers.finish(answer);
    assertThat(peers.disclosed())
        .containsExactlyInAnyOrder("b price 1 1", "b quote 1 0", "b quote 0 1", "c wanted 1 1");
  }

  @Test
  void whatAnOpenSiteHasGivenIsLoggedAtAStop() {
    askAndKeepOpen(BOTH);
    peers.node(2).stop();
    assertThat(peers.disclosed()).containsExactlyInAnyOrder("b price 1 1", "b quote 1 0");
  }

  private Peers.Answer askAndKeepOpen(String query) {
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
    peers.hold((_, to) -> to == 4);
    var answer = peers.start(query, false, false);
    peers.pass(20);
    return answer;
  }

  private static Directory withANewcomer(Directory old) {
    var all = new ArrayList<>(old.peers());
    all.add(new Peer(all.size(), Value.of("new"), 1, 3));
    return new Directory(2, old.nodes(), all);
  }

  private static Directory withTheOriginMoved(Directory old) {
    var all = new ArrayList<>(old.peers());
    all.set(0, new Peer(0, all.getFirst().name(), 3, 1));
    return new Directory(2, old.nodes(), all);
  }
}
