package org.peerlog.client;

import java.util.Locale;

/** What an install of rules may do. Without its flag, that is refused with 400. */
public enum InstallFlag {
  /** Let more be read than the installed rules do. */
  WIDEN,

  /** Replace the peer's own rules with just the standard ones. */
  DISCARD_OWN_RULES;

  String parameter() {
    return name().toLowerCase(Locale.ROOT) + "=true";
  }
}
