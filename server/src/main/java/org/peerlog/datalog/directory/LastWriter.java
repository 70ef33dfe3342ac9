package org.peerlog.datalog.directory;

import java.util.Arrays;
import java.util.Locale;

/** Which of the {@link CodeKeys} made the code on the last write that a primary serves. */
public enum LastWriter {
  /** Also if there is no write. */
  THIS_PRIMARY,
  FORMER_PRIMARY,
  /** None did, under a placement that does not yet require it. A later write will have one. */
  NOT_YET,
  /** None did, so the next primary could not check that write. */
  UNKNOWN;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static LastWriter labelled(String label) {
    return Arrays.stream(values())
        .filter(each -> each.label().equals(label))
        .findAny()
        .orElse(UNKNOWN);
  }
}
