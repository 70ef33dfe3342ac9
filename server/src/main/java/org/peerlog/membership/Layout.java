package org.peerlog.membership;

import java.nio.file.Path;
import java.time.Duration;

/** The files in the administrator's folder. */
record Layout(Path root) {
  static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(730);

  Path key() {
    return root.resolve("authority.key");
  }

  Path certificate() {
    return root.resolve("ca.pem");
  }

  Path directory() {
    return root.resolve("directory.txt");
  }

  Path issued(String node) {
    return root.resolve("issued").resolve(node + ".pem");
  }
}
