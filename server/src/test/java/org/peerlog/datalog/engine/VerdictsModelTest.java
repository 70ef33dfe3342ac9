package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.ConsortiumModel.DAYS;
import static org.peerlog.datalog.engine.ConsortiumModel.PRODUCTS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.datalog.engine.ConsortiumModel.Part;

/**
 * The forms, the command line, the report and the monitor against one {@link ConsortiumModel}, over
 * several nights. {@code -Dforms.seeds=5000} tries more than the usual few, and {@code -Dseed=7}
 * replays one.
 */
@Tag("long")
@SuppressWarnings("NullAway.Init") // Set as the test begins.
class VerdictsModelTest {
  private static final int NIGHTS = 6;

  @TempDir Path folder;
  private ConsortiumModel model;
  private volatile Forms forms;
  private FormServer server;

  /** The parts that a reader of the digests has heard of as findings, and not as resolved. */
  private final Set<Part> told = new HashSet<>();

  /** A part from one supplier, which is empty for its maker. */
  private record Supply(Part part, String supplier) {}

  static IntStream seeds() {
    return Integer.getInteger("seed") instanceof Integer seed
        ? IntStream.of(seed)
        : IntStream.range(0, Integer.getInteger("forms.seeds", 25));
  }

  @Test
  void aFindingStaysInItsProductWhenAnOutdatedBillIsEmptied() throws IOException {
    everyFormAndClientAgreesWithTheModel(62);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyFormAndClientAgreesWithTheModel(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    model = new ConsortiumModel(random);
    try (var started = new FormServer(() -> forms)) {
      server = started;
      for (int night = 1; night <= NIGHTS; night++) {
        model.withEmptyBill = null;
        model.cutOff = "";
        model.secretive = "";
        int trouble = night % 2 == 1 ? -1 : random.nextInt(3);
        if (trouble == 0 && !model.assemblies().isEmpty()) {
          model.withEmptyBill = model.pick(model.assemblies());
        } else {
          model.changeACertificate();
          model.cutOff = trouble == 1 ? model.pick(List.of("b", "c", "d")) : "";
          model.secretive = trouble == 2 ? model.pick(List.of("b", "c", "d")) : "";
        }
        forms = model.forms();
        for (Part product : PRODUCTS) {
          checkUpstream(product);
          checkExpiring(product);
          checkTotalsAndRecall(product);
        }
        checkPortfolioAndItsClients(night);
      }
    }
  }

  private void checkUpstream(Part product) {
    Forms.Result audit = forms.ask("upstream", "part", product.name());
    if (audit.missing().isEmpty()) {
      assertThat(audit.rows())
          .map(VerdictsModelTest::partOf)
          .containsExactlyInAnyOrderElementsOf(model.inside(product));
      assertThat(audit.rows()).allMatch(row -> row.getLast().equals("yes"));
    }
    for (List<String> row : audit.rows()) {
      if (row.getLast().equals("yes") || row.get(6).equals("pass")) {
        assertThat(row.get(6))
            .as("%s in %s", row, product)
            .isEqualTo(model.result(partOf(row), product, 0));
      }
    }
  }

  /** A part has a row that ends before its first bad day, and none if it passes on every day. */
  private void checkExpiring(Part product) {
    Forms.Result own = forms.ask("expiring", "part", product.name(), "days", "" + DAYS);
    Forms.Result all = forms.ask("portfolio-expiring", "days", "" + DAYS);
    if (!own.missing().isEmpty() || !all.missing().isEmpty()) {
      return;
    }
    for (Part part : model.inside(product)) {
      List<String> results =
          IntStream.rangeClosed(0, DAYS + 1)
              .mapToObj(
                  day ->
                      day > 0 && day == model.firstDayOfAnotherBill(part)
                          ? "finding"
                          : model.result(part, product, day))
              .toList();
      List<List<String>> rows =
          own.rows().stream().filter(row -> partOf(row).equals(part)).toList();
      assertThat(
              all.rows().stream()
                  .anyMatch(row -> partOf(row).equals(part) && row.get(6).contains(product.name())))
          .as("%s in %s and %s", part, own, all)
          .isEqualTo(!rows.isEmpty());
      int bad = results.indexOf("finding");
      if (bad == 0) {
        assertThat(rows)
            .as("%s in %s", part, own)
            .singleElement()
            .matches(row -> row.get(5).equals("finding"));
      } else if (bad > 0) {
        assertThat(rows)
            .as("%s is %s", part, results)
            .singleElement()
            .matches(row -> Integer.parseInt(row.get(3)) < bad);
      } else if (!results.contains("accepted")) {
        assertThat(rows).isEmpty();
      }
    }
  }

  private void checkTotalsAndRecall(Part product) {
    for (List<String> row : forms.ask("quantities", "part", product.name()).rows()) {
      if (row.get(2).matches("\\d+") && ConsortiumModel.MEMBERS.contains(row.get(1))) {
        assertThat(Long.parseLong(row.get(2)))
            .as("%s", row)
            .isEqualTo(model.total(partOf(row), product, new HashSet<>()));
      }
    }
    Part sought = model.pick(List.copyOf(model.inside(product)));
    Forms.Result recall = forms.ask("where-used", "part", sought.name(), "maker", sought.maker());
    if (recall.missing().isEmpty()) {
      assertThat(recall.rows()).map(VerdictsModelTest::partOf).contains(product);
    }
  }

  private void checkPortfolioAndItsClients(int night) throws IOException {
    Map<Supply, String> results = new HashMap<>();
    Map<Supply, String> products = new HashMap<>();
    for (Part product : PRODUCTS) {
      for (Part part : model.inside(product)) {
        for (String supplier : model.suppliers(part, product)) {
          String result = model.result(part, supplier, product, 0);
          if (!result.equals("pass")) {
            results.put(new Supply(part, supplier), result);
            products.merge(new Supply(part, supplier), product.name(), (a, b) -> a + ", " + b);
          }
        }
      }
    }
    Forms.Result portfolio = forms.ask("portfolio");
    boolean isComplete = portfolio.missing().isEmpty();
    for (List<String> row : portfolio.rows()) {
      var supply = new Supply(partOf(row), row.get(11));
      if (isComplete) {
        assertThat(products).containsEntry(supply, row.get(6));
      }
      if (isComplete || row.get(10).equals("yes")) {
        assertThat(results).as("%s", row).containsEntry(supply, row.get(7));
      }
    }
    long findings = results.values().stream().filter("finding"::equals).count();
    Path record = folder.resolve("record.json");
    Path page = folder.resolve("page.html");
    String said =
        run("audit", "--all", "--record", record)
            .expect(!isComplete ? 3 : findings > 0 ? 6 : 0)
            .err();
    InProcessCluster.runAlone("report", record, "-o", page).expect(0);
    run("monitor", "--state", folder, "--days", DAYS).expect(isComplete ? 0 : 3);
    JsonNode digest =
        new ObjectMapper().readTree(folder.resolve("digests/%05d.json".formatted(night)).toFile());
    if (isComplete) {
      assertThat(portfolio.rows()).hasSameSizeAs(results.keySet());
      assertThat(said).contains(findings > 0 ? "FINDINGS: " + findings + " row" : ": passed");
      assertThat(Files.readString(page))
          .contains(findings > 0 ? "NOT PASSED: it has " + findings + " finding" : "Passed: ");
      assertThat(digest.path("findings").asLong())
          .isBetween(findings, findings + digest.path("out_of_sight").size());
    }
    checkDigest(digest, results, isComplete);
  }

  private void checkDigest(JsonNode digest, Map<Supply, String> results, boolean isComplete) {
    Set<Part> reached = new HashSet<>();
    PRODUCTS.forEach(each -> reached.addAll(model.inside(each)));
    for (JsonNode change : digest.path("changes")) {
      var part = new Part(change.path("part").asText(), change.path("maker").asText());
      List<String> now =
          results.entrySet().stream()
              .filter(each -> each.getKey().part.equals(part))
              .map(Map.Entry::getValue)
              .toList();
      switch (change.path("kind").asText()) {
        case "new" -> {
          assertThat(now).as("%s", digest).contains("finding");
          told.add(part);
        }
        case "accepted" ->
            assertThat(isComplete && now.contains("accepted")).as("%s", digest).isTrue();
        case "resolved" -> {
          assertThat(isComplete && reached.contains(part)).as("%s", digest).isTrue();
          if (now.isEmpty()) {
            told.remove(part);
          }
        }
        case "changed" ->
            change
                .path("removed_products")
                .forEach(
                    product ->
                        assertThat(model.inside(new Part(product.asText(), "a")))
                            .as("%s", digest)
                            .contains(part));
        default -> {}
      }
    }
    if (isComplete && model.withEmptyBill == null) {
      assertThat(results.keySet()).map(Supply::part).as("%s", digest).containsAll(told);
    }
    // However much else is missing, a product's own lines and their makers' papers can be read.
    for (Part product : PRODUCTS) {
      for (ConsortiumModel.Line line : model.bill(product)) {
        Part part = line.part();
        if (!part.maker().equals(model.cutOff)
            && !model.isBought(part)
            && !model.isCertified(part, 0)
            && model.result(part, product, 0).equals("finding")) {
          assertThat(told).as("%s", digest).contains(part);
        }
      }
    }
  }

  private InProcessCluster.Result run(Object... words) {
    return InProcessCluster.runAlone(
        Stream.concat(
                Stream.of(words), Stream.of("--url", server.url(), "--at", "a", "--token", "any"))
            .toArray());
  }

  private static Part partOf(List<String> row) {
    return new Part(row.get(0), row.get(1));
  }
}
