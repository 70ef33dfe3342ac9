package org.peerlog.http.load;

import java.util.List;

/** The checks that every load must pass, in order. */
final class LoadChecks {
  static final List<LoadCheck> ALL =
      List.of(
          new RemovalGuard(),
          new DroppedRevocationCheck(),
          new IdentifierCheck(),
          new QuantityCheck(),
          new ImportedLinesCheck(), // After the sums, which are only of the files.
          new UnitCheck(), // After the imported lines, which keep their units.
          new AssemblyCheck(),
          new BoughtPartCheck(),
          new RevocationCheck(),
          new SupplierCheck(),
          new WaiverCheck());

  private LoadChecks() {}
}
