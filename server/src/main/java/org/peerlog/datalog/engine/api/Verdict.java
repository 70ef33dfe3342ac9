package org.peerlog.datalog.engine.api;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a query ended. It is complete exactly when nothing is missing.
 *
 * @param versions of every peer that took part
 * @param work what each of them did
 * @param isOrdered whether the rows came in an order that the query asked for
 * @param judged null unless an application has judged the rows
 */
public record Verdict(
    List<Missing> missing,
    Map<String, Long> versions,
    Stats stats,
    Map<String, Work> work,
    boolean isOrdered,
    @Nullable Judged judged) {
  /** Of no work at all. */
  public static final Verdict EMPTY =
      new Verdict(List.of(), Map.of(), new Stats(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0), Map.of());

  public Verdict(
      List<Missing> missing, Map<String, Long> versions, Stats stats, Map<String, Work> work) {
    this(missing, versions, stats, work, false, null);
  }

  public boolean isComplete() {
    return missing.isEmpty();
  }

  /** By peer, as clients see them. Two states that share a version have different epochs. */
  public Map<String, String> epochs() {
    Map<String, String> epochs = LinkedHashMap.newLinkedHashMap(work.size());
    work.forEach((peer, done) -> epochs.put(peer, HexFormat.of().toHexDigits(done.epoch)));
    return epochs;
  }

  public Verdict withMissing(List<Missing> others) {
    return new Verdict(others, versions, stats, work, isOrdered, judged);
  }

  /** This verdict, for an answer whose origin had sent only so many of its rows by the deadline. */
  public Verdict withUnsentRows(String origin, long rowsSent) {
    List<Missing> more = new ArrayList<>(missing);
    if (more.stream().noneMatch(each -> each.reason() == Missing.Reason.DEADLINE)) {
      more.add(
          new Missing(origin, Missing.Reason.DEADLINE, "not every row was sent by the deadline"));
    }
    return new Verdict(more, versions, stats.withRows(rowsSent), work, isOrdered, judged);
  }

  /** Whether load ended the query. Such a verdict must reach the client as a refusal. */
  public boolean isBusy() {
    return missing.stream().anyMatch(each -> each.reason() == Missing.Reason.BUSY);
  }

  /** Of an incomplete verdict: the entry that makes it busy, or else the first. */
  public Missing cause() {
    return missing.stream()
        .filter(each -> each.reason() == Missing.Reason.BUSY)
        .findFirst()
        .orElseGet(missing::getFirst);
  }

  /**
   * @param confirmed the subgoals whose kept records were confirmed, and not sent again
   * @param hops the longest chain of messages between nodes
   * @param attempts more than one if a fault made the query start again
   * @param queuedMillis how much of the time went on waiting behind other work
   */
  public record Stats(
      long rows,
      int peers,
      long messages,
      long bytes,
      long factsRead,
      long tuplesShipped,
      long confirmed,
      int hops,
      int attempts,
      long queuedMillis,
      long elapsedMillis) {
    public Stats withRows(long count) {
      return new Stats(
          count,
          peers,
          messages,
          bytes,
          factsRead,
          tuplesShipped,
          confirmed,
          hops,
          attempts,
          queuedMillis,
          elapsedMillis);
    }
  }

  /** What an application has concluded from the rows. The engine only carries it. */
  public interface Judged {}

  /**
   * @param writtenSeconds when the version that it read was written, since 1970, or 0 if unknown
   * @param epoch of that version; see {@link org.peerlog.datalog.store.Snapshot#epoch}
   */
  public record Work(long factsRead, long tuplesShipped, long writtenSeconds, long epoch) {
    public Work(long factsRead, long tuplesShipped) {
      this(factsRead, tuplesShipped, 0, 0);
    }
  }
}
