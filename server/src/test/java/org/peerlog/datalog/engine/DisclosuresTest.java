package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Entries are given as "peer relation bindings tuples". */
class DisclosuresTest {
  private static final String OWN =
      """
      .decl stored(x: int).
      .export stored, listed, derived, chain, far, mixed.
      hidden(1, 2). hidden(2, 3).
      listed(1). listed(2).
      derived(X) :- hidden(X, _).
      chain(X, Y) :- hidden(X, Y).
      chain(X, Z) :- chain(X, Y), hidden(Y, Z), Z > 0.
      far(X) :- at@b(X, _), X > 0.
      mixed(X) :- far(X), derived(X).
      """;

  private final Peers peers = new Peers(OWN, ".export at. at(1, a).");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?- stored(X).                                | a stored 1 0
          ?- N = count { X : stored(X) }.              | a stored 1 0
          ?- listed(2).                                | a listed 1 1
          ?- derived(X).                               | a derived 1 2
          ?- not derived(7).                           | a derived 1 0
          mine(X) :- derived(X), X > 1. ?- mine(X).    | a derived 1 2
          ?- chain(1, Y).                              | a chain 1 2
          ?- mixed(X).                                 | a mixed 1 1, b at 1 1
          ?- at@b(X, S), derived@S(X).                 | a derived 1 1, b at 1 1
          mine(X) :- at@b(X, S), X > 0. ?- mine(X).    | b at 1 1
          """)
  void whatAnAuditorReadsFromItsOwnPeerIsLoggedLikeAnyOtherCall(String query, String entries) {
    assertThat(peers.asAuditor(query).missing()).isEmpty();
    assertThat(peers.disclosed()).containsExactlyInAnyOrder(entries.split(", "));
  }

  @Test
  void anEntryNamesThePeerWhoseRuleMadeTheCall() {
    var chain =
        new Peers(
            "",
            ".export fine. fine(1) :- price@d(_, P), P > 0.",
            ".export via. via(P) :- price@d(bolt, P).",
            ".export price. price(X, P) :- list(X, P). list(bolt, 3). list(nut, 4).");

    assertThat(chain.asAuditor("?- fine@b(X), via@c(P).").rows()).containsExactly("1 3");

    assertThat(chain.disclosedByCaller())
        .containsExactlyInAnyOrder(
            "a: b fine 1 1", "a: c via 1 0", "b: d price 1 2", "c: d price 1 1");
  }

  @Test
  void aPartThatAWalkReachesTwiceIsLoggedAgainstTheOriginOnce() {
    String rules =
        """
        .export source, status. status(rib, good).
        source(P, C, S) :- bom(P, C, S).
        source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
        """;
    String buyer = "bom(top, left, b). bom(top, right, b). bom(left, rib, c). bom(right, rib, c).";
    var walk = new Peers("", rules + buyer, rules + "bom(rib, ore, c).").onSharedNodes();

    assertThat(walk.asAuditor("?- source@b(top, P, M), status@M(P, S).").missing()).isEmpty();
    walk.pass(5000);

    assertThat(walk.disclosedByCaller()).contains("a: c source 1 1");
  }

  @Test
  void whatTheOwnerReadsThereIsNoDisclosure() {
    assertThat(peers.asOwner("?- stored(X). ").missing()).isEmpty();
    assertThat(peers.asOwner("?- mixed(X), chain(X, Y).").missing()).isEmpty();
    assertThat(peers.disclosed()).containsExactly("b at 1 1");
  }

  @ParameterizedTest
  @CsvSource({"20, 1", "900, 2"}) // The origin asks again for a dossier that takes several slices.
  void aFormIsLoggedWithTheLinesThatItTookWhetherOrNotTheyFitInAPack(int lines, int timesSent) {
    var bill = new StringBuilder(Forms.RULES + "outside(tapeco).");
    for (int i = 0; i < lines; i++) {
      bill.append("bom(gear, tape%d, tapeco, 1).".formatted(i));
    }
    var forms = new Forms(Forms.assembly("wing", "gear", "b"), bill.toString());
    assertThat(forms.ask("upstream", "part", "wing").missing()).isEmpty();
    forms.peers.pass(5000);

    assertThat(
            forms.peers.disclosed().stream()
                .filter(entry -> entry.startsWith("b component "))
                .mapToInt(entry -> Integer.parseInt(entry.substring(entry.lastIndexOf(' ') + 1)))
                .sum())
        .isEqualTo(lines * timesSent);
  }
}
