package org.peerlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogFormatTest {
  /** Askers' names and partners' reasons come from other members, whose checks we can't rely on. */
  @Test
  void noMessageCanStartALineOfItsOwn() {
    var root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    var appender = (OutputStreamAppender<ILoggingEvent>) root.getAppender("stderr");
    Object[] name = {"dana\n2027-01-04 INFO forged\r\033[2J\u2028"};
    var event = new LoggingEvent("", root, Level.INFO, "asked by {}", null, name);

    String line = new String(appender.getEncoder().encode(event), UTF_8);
    assertThat(line).contains("asked by dana").endsWith("\n");
    assertThat(line.strip()).doesNotContain("\n", "\r", "\033", "\u2028");
  }
}
