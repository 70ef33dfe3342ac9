package org.peerlog.server.node;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets each class log only so many lines a minute, since another member can cause a line with each
 * frame, and would fill the disk. Lines about clients' own requests are never left out.
 */
public final class LogRateLimit extends Filter<ILoggingEvent> {
  private static final int LINES_A_MINUTE = 2000;

  private final Map<String, Integer> linesByLogger = new HashMap<>();
  private long minute;

  @Override
  public synchronized FilterReply decide(ILoggingEvent event) {
    if (event.getTimeStamp() / 60_000 != minute) {
      minute = event.getTimeStamp() / 60_000;
      linesByLogger.clear();
    }
    String logger = event.getLoggerName();
    return logger.startsWith("org.peerlog.server.http.")
            || linesByLogger.merge(logger + event.getLevel(), 1, Integer::sum) <= LINES_A_MINUTE
        ? FilterReply.NEUTRAL
        : FilterReply.DENY;
  }
}
