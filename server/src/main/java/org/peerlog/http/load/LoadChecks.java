package org.peerlog.http.load;

import java.util.List;

/** The checks that every load must pass, in order. */
final class LoadChecks {
  static final List<LoadCheck> ALL =
      List.of(
          new RemovalGuard(),
          new DroppedRevocationCheck(),
          new ImportedLinesCheck(),
          new IdentifierCheck(),
          new QuantityCheck(),
          new AssemblyCheck(),
          new RevocationCheck(),
          new SupplierCheck());

  private LoadChecks() {}
}
