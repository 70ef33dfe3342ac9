package org.peerlog.datalog.language;

import java.util.ServiceLoader;

/** Apart from the interface, whose initializer must not wait for a class that implements it. */
final class InstalledExtension {
  static final ProgramExtension INSTANCE =
      ServiceLoader.load(ProgramExtension.class, ProgramExtension.class.getClassLoader())
          .findFirst()
          .orElseGet(() -> new ProgramExtension() {});

  private InstalledExtension() {}
}
