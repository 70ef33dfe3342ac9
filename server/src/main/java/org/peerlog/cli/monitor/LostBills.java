package org.peerlog.cli.monitor;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.monitor.Reported.Open;
import org.peerlog.supply.form.Reason;

/** For each product, the parts whose contents have been out of sight while they were in it. */
final class LostBills {
  private static final Comparator<Open> LATEST_FIRST =
      Comparator.comparingLong(Open::unknownSince).reversed();

  private final Map<String, List<Open>> byProduct = new HashMap<>();

  /** The finding that there is no product at all. */
  private @Nullable Open ofAll;

  LostBills(Collection<Open> findings) {
    for (Open each : findings.stream().sorted(LATEST_FIRST).toList()) {
      if (each.row().has(Reason.NO_PRODUCT)) {
        ofAll = each;
      } else if (each.unknownSince() > 0) {
        Stream.concat(each.row().products().stream(), each.formerProducts().stream())
            .forEach(
                product -> byProduct.computeIfAbsent(product, _ -> new ArrayList<>()).add(each));
      }
    }
  }

  /**
   * Another part of the product, whose contents have gone out of sight since the finding was seen.
   */
  Optional<PortfolioRow> hiding(Open finding, String product) {
    return (ofAll != null ? List.of(ofAll) : byProduct.getOrDefault(product, List.of()))
        .stream()
            .takeWhile(each -> each.unknownSince() > finding.seen())
            .map(Open::row)
            .filter(
                row ->
                    !row.part().equals(finding.row().part())
                        || !row.maker().equals(finding.row().maker()))
            .findFirst();
  }

  Optional<PortfolioRow> hiding(Open finding) {
    return finding.row().products().stream()
        .flatMap(product -> hiding(finding, product).stream())
        .findFirst();
  }

  /** The last run up to this one in which none of these bills was lost in the row's products. */
  long lastRunBefore(PortfolioRow row, long run) {
    return row.products().stream()
        .map(byProduct::get)
        .filter(Objects::nonNull)
        .mapToLong(lost -> lost.getLast().unknownSince() - 1)
        .min()
        .orElse(run);
  }
}
