package org.peerlog.server.http.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.server.http.exchange.Call;

/** The incomplete verdicts that an origin gives in place of the engine's. */
final class OwnVerdicts {
  /** A verdict with no more entries than this is held without being charged. */
  static final int FEW_MISSING = 1000;

  private OwnVerdicts() {}

  /** The verdict on a query that has read nothing. */
  static Verdict unfinished(Call call, Missing.Reason reason, String detail) {
    var stats =
        new Verdict.Stats(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, call.exchange().sinceArrival().toMillis());
    var missing = new Missing(call.peer().name().toString(), reason, detail);
    return new Verdict(List.of(missing), Map.of(), stats, Map.of());
  }

  /**
   * The versions that the query has read, and the peers that it is known to lack, still hold. There
   * may be no memory for a long list, so only its start is kept, with those that are down first. A
   * client that has lost its token is told only what its rows rest on.
   */
  static Verdict cutShort(
      Call call,
      Missing.Reason reason,
      String detail,
      Supplier<Verdict> soFar,
      List<Wait> overdue,
      long rowsSent) {
    boolean isDenied = reason == Missing.Reason.DENIED;
    Verdict reached = isDenied && rowsSent == 0 ? Verdict.EMPTY : soFar.get();
    Verdict own = unfinished(call, reason, detail);
    List<Missing> missing = new ArrayList<>(own.missing());
    if (!isDenied) {
      Stream.concat(reached.missing().stream(), unreachableAmong(overdue, reached))
          .filter(each -> each.reason() != Missing.Reason.BUSY)
          .sorted(Comparator.comparing(each -> !each.isUnreachable()))
          .limit(FEW_MISSING)
          .forEach(missing::add);
    }
    Verdict.Stats stats = reached.equals(Verdict.EMPTY) ? own.stats() : reached.stats();
    return new Verdict(missing, reached.versions(), stats.withRows(rowsSent), reached.work());
  }

  /** None if the engine has already said who is down. */
  private static Stream<Missing> unreachableAmong(List<Wait> peers, Verdict reached) {
    return reached.missing().stream().anyMatch(Missing::isUnreachable)
        ? Stream.empty()
        : peers.stream()
            .filter(each -> each.reason() == Wait.Reason.UNREACHABLE)
            .map(each -> new Missing(each.peer(), Missing.Reason.UNREACHABLE, "no copy answers"));
  }
}
