package org.peerlog.supply.trace;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.supply.trace.RandomConsortium.ASKER;
import static org.peerlog.supply.trace.RandomConsortium.CAUTIOUS;
import static org.peerlog.supply.trace.RandomConsortium.MEMBERS;
import static org.peerlog.supply.trace.RandomConsortium.NOT_UPGRADED;
import static org.peerlog.supply.trace.RandomConsortium.SILENT;
import static org.peerlog.supply.trace.RandomConsortium.TODAY;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Check;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;
import org.peerlog.client.Verdict;

/**
 * Both forms, in consortia that no honest {@link World} gives. {@code -Dtraces=1000} tries more
 * seeds.
 */
class RandomTracesTest {
  private static InProcessCluster cluster;
  private static Map<String, Map<String, Set<List<String>>>> stored = Map.of();

  @BeforeAll
  static void found(@TempDir Path folder) throws Exception {
    cluster = new InProcessCluster(folder, MEMBERS);
    for (String member : MEMBERS) {
      cluster
          .owner(member)
          .installRules(
              switch (member) {
                case NOT_UPGRADED -> StandardRules.releases().get(2);
                case SILENT -> withBillsFor("self");
                case CAUTIOUS -> withBillsFor(MEMBERS.stream().collect(joining(", ")));
                default -> StandardRules.text();
              });
    }
  }

  private static String withBillsFor(String readers) {
    return StandardRules.text()
        .replace(
            ".export source, component,",
            ".export source, component to %s.\n.export".formatted(readers));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("traces", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theVerdictNamesTheSilentAndEachSettledRowHasAProof(long seed) throws IOException {
    var world = new RandomConsortium(seed);
    store(Map.of()); // Or the last seed's lines would count as having left.
    store(world.facts);
    PeerClient asker = seed % 2 == 0 ? cluster.owner(ASKER) : cluster.owner(ASKER).asAuditor();
    String part = world.anyPart();
    Query recalls = Query.ofForm("recalls").on(TODAY);
    Query screen = Query.ofForm("screen").on(TODAY).with("topic", "oriGin");
    for (Query form :
        List.of(recalls, recalls.with("part", part).with("lot", world.anyLot()), screen)) {
      assertThat(ask(world, asker, form).rows()).doesNotHaveDuplicates();
    }

    // The audit is worked out apart, so it is a witness of what is unknown.
    Answer audit = asker.ask(Query.ofForm("upstream").on(TODAY).with("part", part));
    List<Object> unknown =
        audit.rows().stream()
            .filter(row -> row.get(audit.columns().indexOf("Settled")).equals("yes"))
            .filter(
                row ->
                    row.get(audit.columns().indexOf("Reasons"))
                        .toString()
                        .contains("unknown_contents"))
            .map(row -> row.get(audit.columns().indexOf("Part")))
            .toList();
    for (Query form : List.of(recalls.with("lot", "*"), screen)) {
      Answer answer = ask(world, asker, form.with("part", part));
      Set<Object> found =
          answer.rows().stream()
              .filter(row -> row.get(answer.columns().indexOf("Status")).equals("unknown"))
              .map(row -> row.get(answer.columns().indexOf("Part")))
              .collect(toSet());
      if (audit.rows().stream().noneMatch(row -> row.contains(NOT_UPGRADED))) {
        assertThat(found).containsAll(unknown);
      }
    }
  }

  /** Checks the verdict, and that a settled row has a proof. */
  private static Answer ask(RandomConsortium world, PeerClient asker, Query form)
      throws IOException {
    Answer answer = asker.ask(form);
    var verdict = Verdicts.require(answer.outcome());
    int maker = answer.columns().indexOf("Maker");
    assertThat(verdict.findings()).isEqualTo(answer.rows().size());
    assertThat(verdict.missing().stream().map(Verdict.Missing::peer).collect(toSet()))
        .as("%s", verdict.missing())
        .isEqualTo(
            answer.rows().stream()
                .map(row -> row.get(maker))
                .filter(Set.of(SILENT, "nobody")::contains)
                .collect(toSet()));
    List<List<Object>> settled =
        answer.rows().stream().filter(row -> row.getLast().equals("yes")).toList();
    if (!settled.isEmpty()) {
      assertThat(asker.why(form, world.any(settled))).isNotNull();
    }
    return answer;
  }

  private static void store(Map<String, Map<String, Set<List<String>>>> facts) throws IOException {
    for (String member : MEMBERS) {
      var changes = new Changes().allowWithdrawals();
      List.of(Check.NAMES, Check.ASSEMBLIES, Check.OUTSIDE, Check.REVOCATIONS)
          .forEach(changes::skip);
      stored.getOrDefault(member, Map.of()).forEach(changes::removeAll);
      facts.getOrDefault(member, Map.of()).forEach(changes::addAll);
      cluster.owner(member).write(changes);
    }
    stored = facts;
  }
}
