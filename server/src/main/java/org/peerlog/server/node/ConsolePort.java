package org.peerlog.server.node;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.FileWatch;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.Settings;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.process.Ports;
import org.peerlog.peer.trust.TrustException;
import org.peerlog.server.http.ApiServer;
import org.peerlog.server.http.ConsoleCertificate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second port for clients, which shows the member's own certificate. The first must keep the
 * consortium's, since programs check it against ca.pem under the same host name.
 */
final class ConsolePort implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConsolePort.class);

  private final NodeFolder folder;
  private final Path chainFile;
  private final Path keyFile;
  private final FileWatch chainWatch;
  private final FileWatch keyWatch;
  private final ScheduledExecutorService renewals =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("console-port").factory());
  private volatile @Nullable Instant expiry;

  ConsolePort(NodeFolder folder) {
    this.folder = folder;
    chainFile = folder.root().resolve(folder.get(Settings.CONSOLE_CERTIFICATE));
    String key = folder.get(Settings.CONSOLE_KEY);
    keyFile = key.isEmpty() ? chainFile : folder.root().resolve(key);
    chainWatch = new FileWatch(chainFile);
    keyWatch = new FileWatch(keyFile);
  }

  /** Null unless the port is open. */
  @Nullable Instant expiry() {
    return expiry;
  }

  /** Fails as {@link #open} would. */
  void check() {
    if (!folder.get(Settings.CONSOLE_CERTIFICATE).isEmpty()) {
      var _ = read();
      int port = folder.get(Settings.CONSOLE_PORT);
      try {
        if (port == folder.httpPort() || port == folder.linkPort()) {
          throw new BindException("it is one of this node's own");
        }
        Ports.requireUnused(folder.listenHost(), port);
      } catch (IOException e) {
        throw cannotListen(port, e);
      }
    }
  }

  /** Does nothing unless a certificate is set. */
  void open(ApiServer api, MeterRegistry metrics) {
    if (folder.get(Settings.CONSOLE_CERTIFICATE).isEmpty()) {
      return;
    }
    ConsoleCertificate certificate = read();
    int port = folder.get(Settings.CONSOLE_PORT);
    try {
      api.listenForBrowsers(folder.listenHost(), port, certificate);
    } catch (IOException e) {
      throw cannotListen(port, e);
    }
    expiry = certificate.expiry();
    Gauge.builder(
            "peerlog.console.certificate.expiry.timestamp",
            () -> requireNonNull(expiry).getEpochSecond())
        .description("When the console's certificate expires")
        .baseUnit("seconds")
        .register(metrics);
    LOG.info("The console is on port {} too, with a certificate until {}", port, expiry);
    var _ =
        renewals.scheduleWithFixedDelay(Failures.guarded(() -> renew(api)), 1, 1, TimeUnit.SECONDS);
  }

  private static ConfigException cannotListen(int port, IOException why) {
    return new ConfigException(
        "cannot listen for browsers on port %d (%s). Stop what is using it, or set console.port."
            .formatted(port, why.getMessage()),
        why);
  }

  private void renew(ApiServer api) {
    boolean hasNewChain = chainWatch.hasChanged();
    if (keyWatch.hasChanged() || hasNewChain) {
      try {
        ConsoleCertificate certificate = read();
        api.renewForBrowsers(certificate);
        expiry = certificate.expiry();
        LOG.info("The console now has a certificate until {}", expiry);
      } catch (ConfigException e) {
        LOG.warn("The console keeps its certificate. {}", e.getMessage());
      }
    }
  }

  private ConsoleCertificate read() {
    try {
      return new ConsoleCertificate(TextFiles.read(chainFile), TextFiles.read(keyFile));
    } catch (TrustException e) {
      throw new ConfigException("%s and %s: %s".formatted(chainFile, keyFile, e.getMessage()), e);
    }
  }

  @Override
  public void close() {
    renewals.close();
  }
}
