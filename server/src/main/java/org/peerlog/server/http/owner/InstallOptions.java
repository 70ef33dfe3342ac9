package org.peerlog.server.http.owner;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.store.Write;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.supply.gate.LoadOptions;
import org.peerlog.supply.gate.WayIn;
import org.peerlog.supply.install.InstallGuard;

/** The query string of {@code PUT /rules}, and of its dry run. */
record InstallOptions(
    OptionalLong ifVersion,
    @Nullable String ifRules,
    boolean afresh,
    InstallGuard guard,
    Set<Check> skipped) {
  private static final Pattern OPTION =
      Pattern.compile(
          "if_version=[0-9]{1,18}|if_rules=[0-9a-f]{64}|afresh=true|skip_check=[a-z,]{1,200}|"
              + "(widen|discard_own_rules)=(true|false)");

  /** A misspelt condition must not turn into a write with none. */
  static InstallOptions read(@Nullable String query) {
    Map<String, String> given = new HashMap<>();
    for (String option : query == null || query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] sides = option.split("=", 2);
      if (!OPTION.matcher(option).matches()
          || given.put(sides[0], sides[1]) != null
          || ((given.containsKey("if_version") || given.containsKey("if_rules"))
              && given.containsKey("afresh"))) {
        throw Refusal.invalid(
            "give either ?if_version=7 or ?if_rules=SHA256, or else ?afresh=true; and widen=true,"
                + " discard_own_rules=true or skip_check=NAME if you wish");
      }
    }
    return new InstallOptions(
        Stream.ofNullable(given.get("if_version")).mapToLong(Long::parseLong).findAny(),
        given.get("if_rules"),
        given.containsKey("afresh"),
        new InstallGuard(
            "true".equals(given.get("widen")), "true".equals(given.get("discard_own_rules"))),
        LoadOptions.checks(given.get("skip_check")));
  }

  /** Whoever gives up its own rules gives up the revocations that they make. */
  LoadOptions forGate(boolean isDryRun) {
    return new LoadOptions(
        ifVersion, isDryRun, false, guard.mayDiscardOwnRules(), false, skipped, "", WayIn.RULES);
  }

  Write.Rules write(String rules) {
    return new Write.Rules(rules, ifVersion, afresh, guard);
  }
}
