package org.peerlog.acceptance.faults.history;

import java.util.OptionalLong;
import org.peerlog.acceptance.faults.model.Change;

/** A write that was sent once, and what came of it. */
public record Write(String peer, Change change, OptionalLong ifVersion, Span span, Result result) {
  public sealed interface Result {}

  public record Acknowledged(long version) implements Result {}

  /** 409: it has not taken effect, and never will. */
  public record Conflict() implements Result {}

  /** 503, or no reply: it may take effect, perhaps later. */
  public record Unknown(String reason) implements Result {}

  /** Any other refusal, which no write here deserves. */
  public record Refused(String reason) implements Result {}

  @Override
  public String toString() {
    return "write %s to %s (%s, %s)".formatted(change.id(), peer, span, result);
  }
}
