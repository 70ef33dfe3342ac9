package org.peerlog.cli.membership;

import java.util.Locale;
import org.peerlog.cli.output.Failure;
import picocli.CommandLine.Option;

/** The consortium that a newcomer means to join. */
final class AuthorityKey {
  @Option(
      names = "--authority",
      required = true,
      paramLabel = "KEY",
      order = 90,
      description = "The authority's key, as the administrator has told it to you.")
  String given = "";

  String fingerprint() {
    String key = given.strip().toLowerCase(Locale.ROOT);
    if (!key.matches("[0-9a-f]{64}")) {
      throw Failure.badInput(
          "--authority takes the 64 digits and letters that `peerlog authority show` prints");
    }
    return key;
  }
}
