package org.peerlog.acceptance.faults.history;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.peerlog.acceptance.faults.model.Question;
import org.peerlog.client.Verdict;

/**
 * A query that was sent once, to one node, and what came back.
 *
 * @param rows as they came, repeats and all
 * @param note why there was no verdict, or else the query's id in the nodes' logs
 */
public record Read(
    Question question,
    String node,
    Map<String, Long> asOf,
    Duration deadline,
    Span span,
    Ending ending,
    List<String> rows,
    Map<String, Long> versions,
    List<Verdict.Missing> missing,
    long attempts,
    String note) {
  public enum Ending {
    COMPLETE,
    INCOMPLETE,
    BUSY,
    /** 503, or no verdict. */
    FAILED,
    /** A 4xx, which no query here deserves. */
    REFUSED
  }

  public boolean hasVerdict() {
    return ending == Ending.COMPLETE || ending == Ending.INCOMPLETE;
  }

  @Override
  public String toString() {
    return "%s%s at %s on %s (%s, %s after %d attempts, %s)"
        .formatted(
            question.kind(),
            asOf.isEmpty() ? "" : " as_of",
            question.origin(),
            node,
            span,
            ending,
            attempts,
            note);
  }
}
