package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An old version gives only what was exported to the caller then, and still is. */
class OldExportsTest {
  private static final String PRICES = " price(bolt, \"secret-deal\").";
  private static final String GO_BETWEEN = ".export via. via(P) :- price@b(bolt, P).";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                  | ?- price@b(K, P).
          ''                  | ?- via@c(P).
          ''                  | ?- not price@b(nut, _).
          ''                  | ?- form__on_day__price@b(bolt, P, today).
          .export price to c. | ?- price@b(K, P).
          .export price to c. | ?- form__on_day__price@b(bolt, P, today).
          .export price to a. | ?- via@c(P).
          """)
  void aRelationThatWasNotExportedToTheCallerThenIsDenied(String exports, String query) {
    var peers = new Peers("", exports + PRICES, GO_BETWEEN);
    peers.supersede('b', ".export price. price(bolt, list).");
    var answer = peers.asAuditor(query);
    assertThat(answer.missing()).isNotEmpty().allMatch(missing -> missing.startsWith("b "));
    assertThat(answer.rows()).isEmpty();
    assertThat(peers.heardBy('a') + peers.heardBy('c')).doesNotContain("secret-deal");
  }

  @ParameterizedTest
  @ValueSource(strings = {"?- price(K, P).", "?- price@a(K, P)."})
  void anAuditorIsDeniedWhatWasPrivateAtItsOwnPeerThen(String query) {
    var peers = new Peers(PRICES);
    peers.supersede('a', ".export price. price(bolt, list).");
    assertThat(peers.asAuditor(query).missing()).containsExactly("a denied");
    assertThat(peers.asOwner(query).rows()).containsExactly("bolt secret-deal");
  }

  @Test
  void aProofWithholdsAPremiseThatWasPrivateThen() {
    String rules = ".export priced. priced(K) :- price(K, _)." + PRICES;
    var peers = new Peers("", rules);
    peers.supersede('b', ".export price." + rules);
    var answer = peers.finish(peers.start("?- priced@b(bolt).", false, true));
    assertThat(answer.rows()).hasSize(1);
    assertThat(peers.heardBy('a')).doesNotContain("secret-deal");
  }

  @Test
  void whatWasAndIsExportedIsReadAndLoggedWithItsVersion() {
    var peers = new Peers("", ".export price to a." + PRICES);
    peers.write();
    peers.write();
    peers.supersede('b', ".export price. price(bolt, list).");
    var answer = peers.finish(peers.start("?- price@b(K, P).", false, false, Map.of("b", 2L)));
    assertThat(answer.rows()).containsExactly("bolt secret-deal");
    assertThat(peers.disclosedVersions()).containsExactly(2L);
  }
}
