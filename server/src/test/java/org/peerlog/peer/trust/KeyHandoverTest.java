package org.peerlog.peer.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.KeyPair;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import javax.crypto.SecretKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.peer.membership.OwnerChoices;
import org.peerlog.peer.membership.OwnerFolder;
import org.peerlog.peer.trust.History.CompleteCopy;

/** What real placements give to whom. */
class KeyHandoverTest {
  private final List<KeyPair> nodes = Stream.generate(Keys::generate).limit(7).toList();
  private final OwnerFolder owner;

  KeyHandoverTest(@TempDir Path folder) {
    owner = new OwnerFolder(folder.resolve("owner"));
  }

  @Test
  void onlyTheNextPrimaryGetsAPrimarysKey() {
    Placement first = place(OwnerChoices.NONE, 0, 1);
    Placement next = place(OwnerChoices.NONE, 2, 1, 3);

    assertThat(keysOf(0, first)).hasSize(1).doesNotContainAnyElementsOf(keysOf(1, first));
    assertThat(keysOf(2, first)).isEmpty();
    assertThat(keysOf(2, next)).hasSize(2).endsWith(keysOf(0, first).getFirst());
    assertThat(keysOf(1, next)).isEqualTo(keysOf(1, first));
    assertThat(keysOf(3, next)).hasSize(1).doesNotContainAnyElementsOf(keysOf(2, next));
    assertThat(keysOf(0, next)).isEmpty();
  }

  @Test
  void aFormerPrimarysKeyEndsOnceItsSuccessorHasBeenHeardToWrite() {
    var _ = place(OwnerChoices.NONE, 0, 1);
    var _ = place(OwnerChoices.NONE, 1, 0);

    assertThat(keysOf(1, place(said(1, LastWriter.FORMER_PRIMARY), 1, 0))).hasSize(2);
    assertThat(keysOf(1, place(said(1, LastWriter.THIS_PRIMARY), 1, 0))).hasSize(1);
  }

  @Test
  void signingBeforeTheNewKeyIsInUseDoesNotPutTheDemandOff() {
    var _ = place(OwnerChoices.NONE, 0, 1);
    OwnerChoices early = said(0, LastWriter.NOT_YET);
    OwnerChoices later = said(0, LastWriter.THIS_PRIMARY);

    assertThat(checkedFrom(place(early, 0, 1))).isPositive();
    assertThat(checkedFrom(place(later, 0, 1))).isZero();
  }

  @Test
  void aReplicaCannotTalkTheCheckAway() {
    long from = checkedFrom(place(OwnerChoices.NONE, 0, 1));

    assertThat(checkedFrom(place(said(1, LastWriter.UNKNOWN), 0, 1))).isEqualTo(from);
    for (long millis = -3; millis < 0; millis++) {
      var claim = List.of(new CompleteCopy(fingerprint(1), millis));
      Placement next = place(new OwnerChoices(false, false, claim), 0, 1);
      assertThat(checkedFrom(next)).isEqualTo(from);
      assertThat(next.history().completeCopies()).isEqualTo(claim);
      assertThat(keysOf(0, next)).hasSize(1);
    }
  }

  @Test
  void aPrimaryWhoseLastWriteNoneCouldCheckEndsTheDemand() {
    var _ = place(OwnerChoices.NONE, 0, 1);
    assertThat(checkedFrom(place(said(0, LastWriter.THIS_PRIMARY), 0, 1))).isZero();

    Placement next = place(said(0, LastWriter.UNKNOWN), 1, 0);
    assertThat(checkedFrom(next)).isEqualTo(next.signedAtMillis());
  }

  @Test
  void theLongestHandoverFitsBesideSixCompleteCopies() {
    var seen = Stream.of(0, 1, 2, 3, 4, 5).map(node -> new CompleteCopy(fingerprint(node), 1));
    var choices = new OwnerChoices(false, false, seen.toList());
    for (int primary = 0; primary < 5; primary++) {
      Placement next = place(choices, primary, 5, 6);
      assertThat(keysOf(primary, next)).hasSize(primary < 4 ? primary + 1 : 1);
    }
  }

  private OwnerChoices said(int node, LastWriter writer) {
    var seen = List.of(new CompleteCopy(fingerprint(node), owner.placement().signedAtMillis()));
    return new OwnerChoices(
        false, false, false, false, seen, null, Map.of(fingerprint(node), writer));
  }

  private Placement place(OwnerChoices choices, Integer... holders) {
    var _ = owner.place("acme", Stream.of(holders).map(this::request).toList(), choices);
    return owner.placement();
  }

  private JoinRequest request(int node) {
    return new JoinRequest(
        new Claims("n" + node, new TreeSet<>(List.of("acme"))),
        new Endpoint("n" + node, 1, 2),
        nodes.get(node).getPublic());
  }

  private String fingerprint(int node) {
    return Keys.fingerprint(nodes.get(node).getPublic());
  }

  private List<SecretKey> keysOf(int node, Placement placement) {
    return KeyWrapping.unwrap(
        nodes.get(node).getPrivate(), Objects.requireNonNull(placement.moves().codeKeys()));
  }

  private static long checkedFrom(Placement placement) {
    return Objects.requireNonNull(placement.moves().codeKeys()).checkedFromMillis();
  }
}
