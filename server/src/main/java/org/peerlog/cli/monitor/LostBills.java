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
  private record Loss(FindingRow row, long since) {}

  /** Each list has the latest first. */
  private final Map<String, List<Loss>> byProduct = new HashMap<>();

  private final Map<List<String>, Loss> byPart = new HashMap<>();
  private long latest;

  /** The findings that there is no product at all, or nothing to trace. */
  private @Nullable Loss ofAll;

  /**
   * @param findings those of the audit, and of one other form at most
   */
  LostBills(Collection<Open> findings, long run) {
    for (Open each : findings) {
      FindingRow row = each.row();
      var loss = new Loss(row, each.unknownSince());
      if (row.has(Reason.NO_PRODUCT) || (row.isUnknown() && row.part().isEmpty())) {
        ofAll = ofAll == null || ofAll.since < loss.since ? loss : ofAll;
      } else if (loss.since > 0) {
        add(loss, row.products());
        add(loss, each.formerProducts());
        if (row.isAudits()) {
          byPart.put(List.of(row.part(), row.maker()), loss);
          latest = Math.max(latest, loss.since);
        }
      }
      add(new Loss(row, run), each.unasked().products());
    }
    byProduct.values().forEach(all -> all.sort(Comparator.comparingLong(Loss::since).reversed()));
  }

  private void add(Loss loss, List<String> products) {
    products.forEach(name -> byProduct.computeIfAbsent(name, _ -> new ArrayList<>()).add(loss));
  }

  /** A part of the product whose contents have gone out of sight since the finding was seen. */
  Optional<FindingRow> hiding(Open finding, String product) {
    return hiding(
        finding,
        Stream.concat(
            Stream.ofNullable(ofAll),
            byProduct.getOrDefault(product, List.of()).stream()
                .takeWhile(each -> each.since > finding.seen())));
  }

  /** Likewise, among these parts and their answering members, in whatever product. */
  Optional<FindingRow> hidingAmong(Open finding, List<List<String>> parts) {
    return hiding(finding, parts.stream().map(byPart::get).filter(Objects::nonNull));
  }

  /** A part's own findings are not inside it, but they do go with a maker that can't be read. */
  private static Optional<FindingRow> hiding(Open finding, Stream<Loss> losses) {
    FindingRow its = finding.row();
    return losses
        .filter(each -> each.since > finding.seen())
        .map(Loss::row)
        .filter(row -> !isSamePart(row, its) || (row.isUnread() && !its.isUnknown()))
        .findFirst();
  }

  private static boolean isSamePart(FindingRow lost, FindingRow finding) {
    return lost.part().equals(finding.part()) && lost.maker().equals(finding.maker());
  }

  /** Whether a bill that was lost since the finding was seen is in one of the row's products. */
  boolean mayHide(Open finding, FindingRow row) {
    return (ofAll != null || !byProduct.isEmpty())
        && productsOf(row).anyMatch(product -> hiding(finding, product).isPresent());
  }

  boolean hasAnySince(Open finding) {
    return latest > finding.seen();
  }

  /** The last run up to this one in which none of these bills was lost in the row's products. */
  long lastRunBefore(FindingRow row, long run) {
    return productsOf(row)
        .map(byProduct::get)
        .filter(Objects::nonNull)
        .mapToLong(lost -> lost.getLast().since - 1)
        .min()
        .orElse(run);
  }

  private static Stream<String> productsOf(FindingRow row) {
    return row.products().stream().flatMap(use -> row.productsOf(use).stream());
  }
}
