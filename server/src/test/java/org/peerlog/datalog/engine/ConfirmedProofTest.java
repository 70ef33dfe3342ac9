package org.peerlog.datalog.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.proof.ClaimQuery;
import org.peerlog.datalog.proof.ConfirmedProof;
import org.peerlog.datalog.proof.Proof;
import org.peerlog.datalog.proof.Proof.By;
import org.peerlog.datalog.proof.SharedSteps;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** Each step that a proof shows under a peer's name came to the origin from that peer. */
class ConfirmedProofTest {
  private static final String GRADED =
      ".export grade, lab. grade(X) :- lab(X, _). lab(failed, lisbon). lab(absent, oporto).";

  @Test
  void aPeerCannotAlterAnothersStep() {
    var peers = new Peers("", ".export sound. sound(1) :- grade@c(X), X < g, X > b.", GRADED);
    haveBReplace(peers, "failed", "passed");
    assertThat(prove(peers, "?- sound@b(1)."))
        .isEqualTo("b cites grade(passed), which c does not confirm");
  }

  @Test
  void anAlteredPremiseOfATrueStepIsReplacedByItsPeersOwn() {
    var peers = new Peers("", ".export sound. sound(1) :- grade@c(failed).", GRADED);
    haveBReplace(peers, "lisbon", "oporto");
    assertThat(prove(peers, "?- sound@b(1)."))
        .endsWith("rule grade(failed) at c\n      rule lab(failed, lisbon) at c\n");
  }

  @Test
  void anAbsenceAtAnotherPeerIsAskedThere() {
    String rules = ".export sound. sound(1) :- not lab@c(passed, _).";
    assertThat(prove(new Peers("", rules, GRADED), "?- sound@b(1)."))
        .endsWith("absence lab(passed, _) at c\n");

    var peers = new Peers("", rules, GRADED);
    haveBReplace(peers, "passed", "failed");
    assertThat(prove(peers, "?- sound@b(1)."))
        .isEqualTo("b cites not lab(failed, _), which c does not confirm");
  }

  @Test
  void aPeerThatIsCalledCannotAnswerInAnothersName() {
    var peers = new Peers("", ".export sound. sound(1).", ".export sound. sound(2).");
    haveBReplace(peers, bytes(step(By.RULE, "b", "sound")), bytes(step(By.RULE, "c", "sound")));
    var answer = peers.finish(peers.start("?- sound@b(1).", false, true));
    assertThat(answer.cells).isEmpty();
    assertThat(answer.missing()).isNotEmpty();
  }

  @Test
  void aPeerThatIsCalledCannotAdoptItsCallersNextPremise() {
    var peers = new Peers(".export own. own(1).", ".export sound. sound(1).");
    String whole = bytes(step(By.RULE, "b", "sound"));
    haveBReplace(peers, whole, whole.substring(0, whole.length() - 1) + "\1");
    assertThat(peers.finish(peers.start("?- sound@b(1), own(1).", false, true)).cells).isEmpty();
  }

  @Test
  void sharingStepsDoesNotPutHearsayInPlaceOfAPeersOwnStep() {
    Text forged = step(By.RULE, "a", "fit", step(By.FACT, "a", "forged"));
    Text own = step(By.RULE, "a", "fit", step(By.RULE, "b", "sound", forged));
    var root = new Proof.Claim(By.QUERY, Value.of("a"), "", List.of());
    var proof = new ConfirmedProof(requireNonNull(SharedSteps.givenOnce(root, List.of(own))));
    assertThat(proof.next()).isNotInstanceOf(ConfirmedProof.Done.class);
  }

  @Test
  void aMadeUpStepLeadsToNothingPrivateOfTheOwners() {
    var peers =
        new Peers(
            ".export public. public(1). hidden(X) :- X = 1, spy@b(inconel).",
            ".export sound, spy. sound(1) :- public@a(1). spy(tin).");
    haveBReplace(peers, "public", "hidden");
    assertThat(prove(peers, "?- sound@b(1).")).contains("which a does not confirm");
    assertThat(peers.heardBy('b')).doesNotContain("inconel");
  }

  @Test
  void aPeerCannotMakeTheOriginGuessWithoutEnd() {
    Text[] madeUp =
        IntStream.range(0, 5000).mapToObj(i -> step(By.RULE, "c", "p" + i)).toArray(Text[]::new);
    var proof = new ConfirmedProof(step(By.QUERY, "a", "", step(By.RULE, "b", "sound", madeUp)));
    assertThat(proof.next()).isInstanceOf(ConfirmedProof.Ask.class);
    assertThat(proof.next()).isInstanceOf(ConfirmedProof.Unconfirmed.class);
  }

  @Test
  void stepsThatRestOnlyOnEachOtherAreNoProof() {
    Text ofB = step(By.RULE, "b", "p", step(By.RULE, "c", "p"));
    Text ofC = step(By.RULE, "c", "p", step(By.RULE, "b", "p"));
    var proof = new ConfirmedProof(step(By.QUERY, "a", "", ofB));
    ConfirmedProof.Next next = proof.next();
    for (int asked = 0; next instanceof ConfirmedProof.Ask && asked < 10; asked++) {
      proof.add(step(By.QUERY, "a", "", ofB, ofC));
      next = proof.next();
    }
    assertThat(next).isInstanceOf(ConfirmedProof.Unconfirmed.class);
  }

  @Test
  void whatARelayedStepWithholdsStaysWithheld() {
    var peers =
        new Peers(
            "fit(7).",
            ".export via. via(P) :- fit@c(P), recipe@c(P, _).",
            "recipe(1, inconel). .export recipe to a, b. .export fit. .mode fit(+)."
                + " fit(P) :- recipe(P, _).");
    assertThat(prove(peers, "?- via@b(1)."))
        .isEqualTo(
            """
            query at a
              rule via(1) at b
                rule fit(1) at c
                  withheld at c
                withheld at b
            """);
  }

  @Test
  void oneQueryConfirmsAWholeChain() {
    String[] rules = new String[3];
    for (int peer = 0; peer < 3; peer++) {
      var text = new StringBuilder(".export ok, next. ok(0). ok(X) :- next(X, Y, S), ok@S(Y).");
      for (int node = 3 + peer; node <= 90; node += 3) {
        text.append(" next(%d, %d, %s).".formatted(node, node - 1, nameOf(node - 1)));
      }
      rules[peer] = text + (peer == 2 ? " ok(2)." : "");
    }
    List<ClaimQuery> asked = new ArrayList<>();
    assertThat(confirm(new Peers(rules), "?- ok(90).", asked))
        .isInstanceOf(ConfirmedProof.Done.class);
    assertThat(asked).singleElement().extracting(ClaimQuery::size).isEqualTo(87);
  }

  /** On loops each peer has many ways to prove a claim, and the ways must fit together. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "reach(X, Z) :- next(X, Y, S), reach@S(Y, Z).",
        "reach(X, Z) :- next(X, Y, S), reach@S(Y, W), W = Z.",
        "reach(X, 0) :- next(X, Y, S), reach@S(Y, 0).",
        "reach(X, Z) :- next(X, Y, S), reach@S(Y, W), same(W, Z).",
        "reach(X, Z) :- home(Y, S), reach@S(Y, Z), reach(X, Y)."
      })
  void honestPeersOnRandomLoopsAlwaysGiveAProofThatEndsInTheirEdges(String recursion) {
    int proved = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 15); seed++) {
      var random = new Random(seed);
      int nodes = 4 + random.nextInt(12);
      String[] rules = new String[3];
      Set<List<Value>> edges = new HashSet<>();
      for (int peer = 0; peer < 3; peer++) {
        var text = new StringBuilder(".export reach, next, home, same. next(99, 99, a). ");
        text.append("reach(X, Y) :- next(X, Y, _). ").append(recursion);
        for (int node = 0; node < nodes; node++) {
          text.append(" home(%d, %s). same(%d, %d).".formatted(node, nameOf(node), node, node));
          for (int left = node % 3 == peer ? 1 + random.nextInt(3) : 0; left > 0; left--) {
            int to = random.nextInt(nodes);
            text.append(" next(%d, %d, %s).".formatted(node, to, nameOf(to)));
            edges.add(List.of(nameOf(node), Value.of(node), Value.of(to), nameOf(to)));
          }
        }
        rules[peer] = text.toString();
      }
      var peers = random.nextBoolean() ? new Peers(rules) : new Peers(rules).onSharedNodes();
      for (int from = 1; from < nodes; from++) {
        String query = "?- reach@%s(%d, 0).".formatted(nameOf(from), from);
        if (!peers.asOwner(query).cells.isEmpty()) {
          ConfirmedProof.Next end = confirm(peers, query, new ArrayList<>());
          assertThat(end).as("seed %d, %s", seed, query).isInstanceOf(ConfirmedProof.Done.class);
          assertRestsOn(edges, ((ConfirmedProof.Done) end).proof());
          proved++;
        }
      }
    }
    assertThat(proved).isGreaterThan(50);
  }

  private static void assertRestsOn(Set<List<Value>> edges, Text proof) {
    var path = new ArrayDeque<Proof.Claim>();
    List<Proof.Claim> entered = new ArrayList<>();
    Proof.visit(
        proof,
        new Proof.Visitor() {
          @Override
          public void enter(Proof.Claim claim) {
            assertThat(path).doesNotContain(claim);
            path.push(claim);
            entered.add(claim);
          }

          @Override
          public void leave() {
            Proof.Claim claim = path.pop();
            if (claim.relation().equals("next")) {
              Stream<Value> values = claim.arguments().stream().map(Optional::orElseThrow);
              assertThat(edges).contains(Stream.concat(Stream.of(claim.peer()), values).toList());
            } else if (claim.relation().equals("reach")) {
              assertThat(entered.getLast()).as("a step with no premise").isNotEqualTo(claim);
            }
          }
        });
  }

  private static Value nameOf(int node) {
    return Value.of(Character.toString('a' + node % 3));
  }

  /** In what it says of {@code sound}, which only b has. */
  private static void haveBReplace(Peers peers, String truth, String lie) {
    peers.tamper(
        message -> {
          String frame = new String(new Codec().encode(message), ISO_8859_1);
          return frame.contains("sound")
              ? Codec.decode(frame.replace(truth, lie).getBytes(ISO_8859_1))
              : message;
        });
  }

  private static Text step(By by, String peer, String relation, Text... premises) {
    return Proof.of(
        new Proof.Claim(by, Value.of(peer), relation, List.of(Optional.of(Value.of(1)))),
        List.of(premises));
  }

  private static String bytes(Text proof) {
    return new String(proof.utf8(), ISO_8859_1);
  }

  private static String prove(Peers peers, String query) {
    ConfirmedProof.Next end = confirm(peers, query, new ArrayList<>());
    if (end instanceof ConfirmedProof.Unconfirmed(var premise, var citedBy)) {
      return "%s cites %s, which %s does not confirm"
          .formatted(citedBy.peer(), premise, premise.peer());
    }
    var outline = new ProofTest.Outline();
    Proof.visit(((ConfirmedProof.Done) end).proof(), outline);
    return outline.lines.toString();
  }

  private static ConfirmedProof.Next confirm(Peers peers, String query, List<ClaimQuery> asked) {
    Question question = peers.question(query, true, true, Map.of());
    var proof = new ConfirmedProof((Text) peers.finish(peers.start(question)).cells.get(0).get(0));
    ConfirmedProof.Next next = proof.next();
    for (; next instanceof ConfirmedProof.Ask(ClaimQuery claims); next = proof.next()) {
      asked.add(claims);
      for (List<Value> row : peers.finish(peers.start(question.about(claims))).cells) {
        proof.add((Text) row.getLast());
      }
    }
    return next;
  }
}
