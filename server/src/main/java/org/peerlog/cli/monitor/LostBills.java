package org.peerlog.cli.monitor;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.monitor.Reported.Open;
import org.peerlog.form.Reason;

/** For each product, the part in it whose contents were the last to go out of sight. */
final class LostBills {
  private final Map<String, Open> byProduct = new HashMap<>();

  /** The finding that there is no product at all. */
  private @Nullable Open ofAll;

  LostBills(Collection<Open> findings) {
    for (Open each : findings) {
      if (each.row().has(Reason.NO_PRODUCT)) {
        ofAll = each;
      } else if (each.unknownSince() > 0) {
        for (String product : each.row().products()) {
          byProduct.merge(product, each, (a, b) -> a.unknownSince() < b.unknownSince() ? b : a);
        }
      }
    }
  }

  /** A part of the product whose contents have gone out of sight after that run. */
  Optional<PortfolioRow> in(String product, long run) {
    return Optional.ofNullable(ofAll != null ? ofAll : byProduct.get(product))
        .filter(each -> each.unknownSince() > run)
        .map(Open::row);
  }
}
