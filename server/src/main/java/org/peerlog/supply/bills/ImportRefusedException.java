package org.peerlog.supply.bills;

/** An import would make some bill untrue, so nothing has changed. The message says why. */
public final class ImportRefusedException extends RuntimeException {
  public ImportRefusedException(String why) {
    super("nothing was imported. " + why, null, false, false);
  }
}
