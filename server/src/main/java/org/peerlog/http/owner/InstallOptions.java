package org.peerlog.http.owner;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.language.Widening;
import org.peerlog.store.Write;

/** The query string of {@code PUT /rules}. */
record InstallOptions(OptionalLong ifVersion, boolean afresh, Widening widening) {
  /** A misspelt condition must not turn into a write with none. */
  static InstallOptions read(@Nullable String query) {
    var ifVersion = OptionalLong.empty();
    boolean afresh = false;
    var widening = Widening.GUARDED;
    for (String option : query == null || query.isEmpty() ? new String[0] : query.split("&", -1)) {
      boolean mayBeCondition = ifVersion.isEmpty() && !afresh;
      if (mayBeCondition && option.matches("if_version=[0-9]{1,18}")) {
        ifVersion = OptionalLong.of(Long.parseLong(option.substring(option.indexOf('=') + 1)));
      } else if (mayBeCondition && option.equals("afresh=true")) {
        afresh = true;
      } else if (widening == Widening.GUARDED && option.matches("widen=(true|false)")) {
        widening = option.endsWith("true") ? Widening.ALLOWED : Widening.REFUSED;
      } else {
        throw Refusal.invalid(
            "give either a version, as in ?if_version=7, or ?afresh=true; and widen=true or"
                + " widen=false if you wish");
      }
    }
    return new InstallOptions(ifVersion, afresh, widening);
  }

  Write write(String rules) {
    return new Write.Rules(rules, ifVersion, afresh, widening);
  }
}
