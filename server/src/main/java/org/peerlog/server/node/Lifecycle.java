package org.peerlog.server.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.process.LowPriority;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a process that runs one node ends: at once after an {@link Error}, and within a limit after a
 * signal. Halting loses nothing that was acknowledged, since it is no worse than SIGKILL.
 */
final class Lifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(Lifecycle.class);
  private static final int FAILED = 1;
  private static final Duration LOG_PATIENCE = Duration.ofSeconds(1);

  private final LogQueue log = new LogQueue(new FileOutputStream(FileDescriptor.err)).start();

  private final CountDownLatch signalled = new CountDownLatch(1);

  /** Null until the node runs. */
  private volatile @Nullable Runnable closeNode;

  private Lifecycle() {}

  /** Call it before the node starts. */
  static Lifecycle takeOver() {
    LowPriority.lowerOptimizingCompiler();
    var process = new Lifecycle();
    System.setErr(new PrintStream(process.log, true, System.err.charset()));
    Thread.setDefaultUncaughtExceptionHandler(process::uncaught);
    var errors = new LoggedErrors();
    errors.start();
    ((LoggerContext) LoggerFactory.getILoggerFactory())
        .getLogger(Logger.ROOT_LOGGER_NAME)
        .addAppender(errors);
    Runtime.getRuntime().addShutdownHook(new Thread(process::shutDown, "shutdown"));
    return process;
  }

  /** After a signal, the node is closed. If that outlasts the limit, the process is halted. */
  void onSignal(Runnable close, Duration limit) {
    // Started now, since there may be no thread to be had later.
    Thread.ofPlatform().name("shutdown-limit").daemon().start(() -> haltAfter(limit));
    closeNode = close;
  }

  void drainLog() {
    log.drain(LOG_PATIENCE);
  }

  private void shutDown() {
    signalled.countDown();
    if (closeNode instanceof Runnable close) {
      LOG.info("stopping");
      close.run();
      LOG.info("stopped");
    }
    drainLog();
  }

  private void haltAfter(Duration limit) {
    try {
      var signals = new StopSignals();
      while (!signalled.await(1, TimeUnit.SECONDS)) {
        signals.review();
      }
      TimeUnit.NANOSECONDS.sleep(limit.toNanos());
    } catch (InterruptedException _) {
      return;
    }
    LOG.error(
        "This node has not closed in {} s, so it is halted; check its disk", limit.toSeconds());
    halt();
  }

  private void uncaught(Thread thread, Throwable failure) {
    if (!Failures.isFatal(failure)) {
      LOG.error("The thread {} failed", thread.getName(), failure);
      return;
    }
    try {
      LOG.error(
          "The thread {} met an error, so this node stops and its partners take over",
          thread.getName(),
          failure);
    } finally {
      halt();
    }
  }

  private void halt() {
    try {
      drainLog();
    } finally {
      Runtime.getRuntime().halt(FAILED);
    }
  }

  /** Netty and Vert.x catch whatever their threads throw, and only log it. */
  private static final class LoggedErrors extends UnsynchronizedAppenderBase<ILoggingEvent> {
    @Override
    protected void append(ILoggingEvent event) {
      if (event.getLevel().isGreaterOrEqual(Level.WARN)
          && !event.getLoggerName().equals(LOG.getName())
          && event.getThrowableProxy() instanceof ThrowableProxy proxy) {
        Failures.stopIfFatal(proxy.getThrowable());
      }
    }
  }
}
