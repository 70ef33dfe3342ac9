package org.peerlog.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;

@Tag("long")
class LargePortfolioTest {
  private static final Duration LONG = Duration.ofMinutes(5);

  @Test
  void aPortfolioThatOutgrowsTheMemoryIsCompleteAtOneVersionOfEachPeer(@TempDir Path folder)
      throws Exception {
    List<String> products = IntStream.range(100, 300).mapToObj(n -> "jet-" + n).toList();
    try (var cluster =
            new InProcessCluster(folder, List.of("acme", "kits"), "request.memory = 12MiB\n");
        var auditor = Executors.newSingleThreadExecutor()) {
      var jets = new Changes();
      cluster.owner("acme").installRules(StandardRules.text());
      cluster.owner("kits").installRules(StandardRules.text());
      for (String product : products) {
        String kit = product + "-kit";
        certified(jets, product).add("bom", product, kit, "kits", 1);
        Changes parts = certified(new Changes(), kit).add("bom", kit, "pin", "kits", 1);
        for (int n = 0; n < 700; n++) {
          certified(parts, kit + n).add("raw", kit + n).add("bom", kit, kit + n, "kits", 1);
        }
        cluster.owner("kits").write(parts);
      }
      cluster.owner("acme").write(jets);
      long first =
          cluster.owner("kits").write(pinExpiredOn(0).add("part", "pin").add("raw", "pin"));

      Query query = Query.ofForm("portfolio").within(LONG);
      List<Long> progress = new CopyOnWriteArrayList<>();
      Future<Answer> asked =
          auditor.submit(() -> cluster.owner("acme").ask(query, _ -> {}, progress::add));
      for (int day = 1; !asked.isDone(); day++) {
        cluster.owner("kits").write(pinExpiredOn(day));
        Thread.sleep(50);
      }

      long day = requireNonNull(asked.get().requireComplete().versions().get("kits")) - first;
      assertThat(asked.get().rows())
          .extracting(row -> List.of(row.get(0), row.get(2), row.get(6)))
          .containsExactly(
              List.of(
                  "pin", "expired on " + LocalDate.ofEpochDay(day), String.join(", ", products)));
      assertThat(progress).isNotEmpty().isSorted().allMatch(parts -> parts <= 140_401);

      var results = cluster.owner("acme").ask(Query.ofForm("products").within(LONG));
      assertThat(results.rows())
          .isEqualTo(products.stream().map(name -> List.of(name, "fail", 1L, "")).toList());
      var recall =
          Query.ofForm("where-used")
              .with("part", "jet-207-kit7")
              .with("maker", "kits")
              .within(LONG);
      assertThat(cluster.owner("acme").ask(recall).rows())
          .extracting(List::getFirst)
          .containsExactly("jet-207-kit7", "jet-207");
    }
  }

  private static Changes certified(Changes changes, String part) {
    return certificate(changes.add("part", part), part, LocalDate.of(9000, 1, 1));
  }

  private static Changes pinExpiredOn(int day) {
    return certificate(new Changes(), "pin", LocalDate.ofEpochDay(day));
  }

  private static Changes certificate(Changes changes, String part, LocalDate expires) {
    return changes.add("certificate", part, "AS9100", expires, LocalDate.EPOCH);
  }
}
