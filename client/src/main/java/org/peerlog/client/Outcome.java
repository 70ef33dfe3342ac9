package org.peerlog.client;

import java.time.Duration;

/** How a query ended. Only {@link Complete} says that the rows are the whole answer. */
public sealed interface Outcome {
  /** The rows are exactly the fixpoint over the verdict's versions. */
  record Complete(Verdict verdict) implements Outcome {}

  /** The rows are all true, but the peers in the verdict's {@code missing} could not answer. */
  record Incomplete(Verdict verdict) implements Outcome {}

  /** The query was refused each time, since load would have made it late. No row was sent. */
  record Busy(Duration retryAfter) implements Outcome {}

  /** No copy gave a verdict. Any rows that arrived are not an answer. */
  record Failed(String reason) implements Outcome {}
}
