package org.peerlog.supply.trace;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.supply.trace.PlainModel.key;
import static org.peerlog.supply.trace.RandomConsortium.ASKER;
import static org.peerlog.supply.trace.RandomConsortium.CAUTIOUS;
import static org.peerlog.supply.trace.RandomConsortium.MEMBERS;
import static org.peerlog.supply.trace.RandomConsortium.NOT_UPGRADED;
import static org.peerlog.supply.trace.RandomConsortium.SILENT;
import static org.peerlog.supply.trace.RandomConsortium.TODAY;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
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

/** Both forms give what the {@link PlainModel} does. {@code -Dtraces=1000} tries more seeds. */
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
  void theFormsAgreeWithThePlainModel(long seed) throws IOException {
    var world = new RandomConsortium(seed);
    store(world.facts);
    var model = new PlainModel(world.facts, Set.of(SILENT), Set.of(NOT_UPGRADED), ASKER, TODAY);
    PeerClient asker = seed % 2 == 0 ? cluster.owner(ASKER) : cluster.owner(ASKER).asAuditor();

    Query recalls = Query.ofForm("recalls").on(TODAY);
    checkRecalls(world, asker, recalls, model.recalls(model.starts()));
    String part = world.anyPart();
    String lot = world.anyLot();
    checkRecalls(
        world,
        asker,
        recalls.with("part", part).with("lot", lot),
        model.recalls(model.start(part, lot)));

    Query screen = Query.ofForm("screen").on(TODAY).with("topic", "oriGin");
    checkScreen(world, asker, screen, model.screen("origin", model.products()));
    checkScreen(world, asker, screen.with("part", part), model.screen("origin", List.of(part)));
  }

  private static void checkRecalls(
      RandomConsortium world, PeerClient asker, Query form, Set<List<String>> wanted)
      throws IOException {
    List<List<String>> rows =
        ask(world, asker, form).rows().stream()
            .map(
                row ->
                    IntStream.of(0, 1, 2, 3, 4, 5, 6, 7, 9)
                        .mapToObj(
                            i -> i == 1 || i == 5 ? key((String) row.get(i)) : (String) row.get(i))
                        .toList())
            .toList();
    assertThat(rows).doesNotHaveDuplicates().hasSameElementsAs(wanted);
  }

  private static void checkScreen(
      RandomConsortium world, PeerClient asker, Query form, PlainModel.Screening wanted)
      throws IOException {
    Answer answer = ask(world, asker, form);
    Map<List<String>, Set<String>> products = new HashMap<>();
    for (List<Object> row : answer.rows()) {
      List<String> finding =
          IntStream.range(0, 5)
              .mapToObj(i -> i == 2 ? key((String) row.get(i)) : (String) row.get(i))
              .toList();
      assertThat(
              products.put(finding, new TreeSet<>(List.of(row.get(5).toString().split(", ", -1)))))
          .isNull();
    }
    assertThat(products).isEqualTo(wanted.products());
    Map<String, Long> values = new TreeMap<>();
    Verdicts.require(answer.outcome())
        .values()
        .forEach((value, count) -> values.put(key(value), count));
    assertThat(values).isEqualTo(wanted.values());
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
