package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.fairness.Asker;

/** What a walk goes on with, in the attempt after a refusal or a fault. */
class ResumedWalkTest {
  private static final String RULES =
      """
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      status(_P, good). .mode status(+, ?). .export status. bom(-1, -1, a).
      """;
  private static final String OPEN = RULES + ".export source.";
  private static final String AUDIT = "?- source(0, P, M), status@M(P, S).";
  private static final String MAKERS = "abcdef";

  private record Part(int number, char maker) {}

  @Test
  void peersThatRefuseVisitsChangeNoRowAndNoDenial() {
    int retried = 0;
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      Map<Part, List<Part>> bills = new HashMap<>();
      Map<Character, String> readers = new HashMap<>();
      List<String> rules = new ArrayList<>();
      for (int i = 0; i < MAKERS.length(); i++) {
        char maker = MAKERS.charAt(i);
        boolean isOpen = maker == 'a' || random.nextBoolean();
        readers.put(maker, isOpen || random.nextInt(3) > 0 ? MAKERS : "abc" + maker);
        String list =
            String.join(
                ", ",
                requireNonNull(readers.get(maker))
                    .chars()
                    .distinct()
                    .mapToObj(Character::toString)
                    .toList());
        var text = new StringBuilder(isOpen ? OPEN : RULES + ".export source to " + list + ".");
        for (int number = 0; number < 4; number++) {
          List<Part> bill = bills.computeIfAbsent(new Part(number, maker), _ -> new ArrayList<>());
          for (int lines = random.nextInt(4); lines > 0; lines--) {
            var line = new Part(random.nextInt(4), MAKERS.charAt(random.nextInt(MAKERS.length())));
            bill.add(line);
            text.append("bom(%d, %d, %c).".formatted(number, line.number, line.maker));
          }
        }
        rules.add(text.toString());
      }
      Set<String> rows = new HashSet<>();
      Set<String> denials = new HashSet<>();
      Set<Part> opened = new HashSet<>(Set.of(new Part(0, 'a')));
      for (var due = new ArrayDeque<>(opened); due.poll() instanceof Part assembly; ) {
        for (Part line : requireNonNull(bills.get(assembly))) {
          rows.add(line.number + " " + line.maker + " good");
          if (requireNonNull(readers.get(line.maker)).indexOf(assembly.maker) < 0) {
            denials.add(line.maker + " denied");
          } else if (opened.add(line)) {
            due.add(line);
          }
        }
      }

      var peers = new Peers(rules.toArray(String[]::new));
      var answer = (seed % 3 == 0 ? peers.onSharedNodes() : peers).asAuditor(AUDIT);

      assertThat(answer.rows()).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(rows);
      assertThat(answer.missing()).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(denials);
      retried += answer.verdict().stats().attempts() > 1 ? 1 : 0;
    }
    assertThat(retried).isGreaterThan(50);
  }

  @Test
  void refusalsCostOneMoreAttemptWhichAsksOnlyTheirCallersAgain() {
    var usual = besideALargeMaker(OPEN).asAuditor(AUDIT);
    var answer = besideALargeMaker(RULES + ".export source to a, b.").asAuditor(AUDIT);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).hasSize(55).containsExactlyInAnyOrderElementsOf(usual.rows());
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
    assertThat(requireNonNull(answer.verdict().work().get("e")).tuplesShipped())
        .isEqualTo(requireNonNull(usual.verdict().work().get("e")).tuplesShipped());
  }

  private static Peers besideALargeMaker(String rulesOfSmallOnes) {
    return new Peers(
        OPEN + "bom(0, 1, b). bom(0, 2, b). bom(0, 1, e).",
        OPEN + "bom(1, 1, c). bom(2, 1, d).",
        rulesOfSmallOnes,
        rulesOfSmallOnes,
        OPEN + lines(50, 'e'));
  }

  @Test
  void aQueryThatWasAdmittedGoesOnThoughItsTokenHoldsMuchMemory() {
    var peers = new Peers(OPEN + "bom(0, 1, b).", OPEN + lines(3, 'b'));
    peers.hold((_, _) -> true);
    var answer = peers.start(AUDIT, false, false);
    peers.pass(5);
    for (int i = 0; i < 4; i++) {
      var other = peers.memory(0).open(new Asker(0, "tester"));
      other.allowedFor(peers.deadline.toMillis());
      other.reserve(peers.memory(0).limitBytes() / 7);
    }
    peers.loseWhatIsHeld();
    peers.restart(2);
    peers.release();

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isGreaterThan(1);
    assertThat(answer.rows()).hasSize(4);
  }

  private static String lines(int count, char maker) {
    return String.join(
        "",
        IntStream.range(0, count)
            .mapToObj(i -> "bom(1, %d, %c).".formatted(10 + i, maker))
            .toList());
  }
}
