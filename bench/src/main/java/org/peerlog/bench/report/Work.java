package org.peerlog.bench.report;

import com.fasterxml.jackson.annotation.JsonFormat;

/** What a verdict says that its query cost. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Work(long messages, long bytes, long factsRead, long tuplesShipped, long confirmed) {
  public static final Work NONE = new Work(0, 0, 0, 0, 0);
}
