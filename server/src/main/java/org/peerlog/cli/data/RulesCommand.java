package org.peerlog.cli.data;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.util.function.Predicate.not;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.supply.install.ProgramText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rules",
    description = "Get, check, install or upgrade a peer's rules, or print the standard ones.",
    synopsisSubcommandLabel = "COMMAND")
public final class RulesCommand {
  private static final int MOST_TRIES = 10;
  private static final String UPGRADED = "the upgraded rules";
  private static final String FILE = "The whole program, or - for standard input.";

  static final class InstallFlags {
    // Off, so that a routine install can't undo what the owner has kept private. Use it to share
    // more on purpose. See journal/upgrading-standard-rules.md.
    @Option(
        names = "--widen",
        description = "Allow new or wider exports, or looser modes, than the peer has now.")
    boolean widen;

    // Off, since a lost rule of one's own may turn a finding into a pass. Use it to go back to
    // the bare standard rules. See journal/upgrading-standard-rules.md.
    @Option(
        names = "--discard-own-rules",
        description = "With just the standard rules: drop your own rules and changes.")
    boolean discard;

    InstallFlag[] given() {
      return Stream.of(InstallFlag.values())
          .filter(flag -> flag == InstallFlag.WIDEN ? widen : discard)
          .toArray(InstallFlag[]::new);
    }
  }

  @Command(
      description = {
        "Print the standard rules, the program that a member starts with.",
        "`peerlog load` and `peerlog import` install them at a peer that has never been written to."
            + " To do it yourself: peerlog rules standard | peerlog rules install -"
      })
  void standard() {
    Screen.OUT.print(StandardRules.text());
  }

  @Command(
      description = "Print the peer's program.",
      abbreviateSynopsis = true,
      sortOptions = false)
  void get(@Mixin Target target) throws IOException {
    Screen.OUT.print(target.connect().rules());
  }

  @Command(
      description =
          "Check a program, changing nothing. Given a peer, also check that it fits the facts"
              + " there.",
      abbreviateSynopsis = true,
      sortOptions = false)
  void check(
      @Parameters(paramLabel = "FILE", description = FILE) Path file,
      @Mixin InstallFlags flags,
      @Mixin Target target)
      throws IOException {
    Source program = readValid(file);
    if (target.isGiven()) {
      PeerClient peer = target.connect();
      if (isUpgrade(program, flags, peer)) {
        new Source(UPGRADED, plannedAt(peer).text())
            .send(text -> peer.checkRules(text, InstallFlag.WIDEN));
      } else {
        program.send(text -> peer.checkRules(text, flags.given()));
      }
      Screen.say("%s is valid, and can be installed at %s.".formatted(program.name(), peer.peer()));
    } else {
      Screen.say(program.name() + " is valid.");
    }
  }

  @Command(
      description = {
        "Replace the peer's program. Its facts stay.",
        "Given just the standard rules, at a peer that is built on earlier ones, it does what"
            + " `upgrade` does."
      },
      abbreviateSynopsis = true,
      sortOptions = false)
  void install(
      @Parameters(paramLabel = "FILE", description = FILE) Path file,
      // It lets a peer serve again after both its disks were lost. It is off because the peer then
      // gives complete answers with none of its facts. Use it only if there is no backup. Its gain
      // was not measured. See journal/bugs/B8-emptied-peer-passes-for-new.md.
      @Option(
              names = "--afresh",
              description = "Begin again with no facts, at a peer that has lost both its disks.")
          boolean afresh,
      @Mixin InstallFlags flags,
      @Mixin Target target)
      throws IOException {
    Source program = readValid(file);
    PeerClient peer = target.connect();
    if (!afresh && isUpgrade(program, flags, peer)) {
      upgrade(peer);
      return;
    }
    long version =
        program.send(
            afresh
                ? text -> beginAfresh(peer, text)
                : text -> peer.installRules(text, flags.given()));
    Screen.say(
        "Installed %s at %s, now at version %d.".formatted(program.name(), peer.peer(), version));
  }

  @Command(
      description =
          "Install the newest standard rules, and keep the peer's own rules and the exports that it"
              + " chose.",
      abbreviateSynopsis = true,
      sortOptions = false)
  void upgrade(
      @Option(names = "--dry-run", description = "Print the new program, and install nothing.")
          boolean dryRun,
      @Mixin Target target)
      throws IOException {
    PeerClient peer = target.connect();
    if (dryRun) {
      Screen.OUT.print(plannedAt(peer).text());
    } else {
      upgrade(peer);
    }
  }

  private static long beginAfresh(PeerClient peer, String program) throws IOException {
    try {
      return peer.beginAfresh(program);
    } catch (RefusedException e) {
      if (e.status() == HTTP_CONFLICT) {
        throw Failure.badInput(String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  private static Source readValid(Path file) throws IOException {
    Source program = Source.read(file);
    try {
      Program.parseNew(program.text());
    } catch (InvalidException e) {
      var place = e.diagnostic().span();
      throw place == null
          ? Failure.badInput(program.name() + ": " + e.getMessage())
          : program.errorAt(place.line(), place.column(), e.diagnostic().message());
    }
    return program;
  }

  private static List<String> linesOf(String program) {
    return program
        .replace("\uFEFF", "")
        .lines()
        .map(String::strip)
        .filter(not(String::isEmpty))
        .toList();
  }

  /**
   * Not so for a file that was edited, if only to turn an own rule or export into a comment.
   *
   * @throws Failure if there is nothing to upgrade, so that the file may as well have had the
   *     peer's own statements deleted from it
   */
  private static boolean isUpgrade(Source program, InstallFlags flags, PeerClient peer)
      throws IOException {
    if (flags.discard || !linesOf(program.text()).equals(linesOf(StandardRules.text()))) {
      return false;
    }
    var installed = new ProgramText(peer.rules());
    if (!installed.isBuiltOnStandardRules()) {
      return false;
    }
    if (new StandardUpgrade(installed.source()).isCurrent()
        && !installed.saysTheSameAs(new ProgramText(StandardRules.text()))) {
      throw Failure.badInput(
          "%s has the newest standard rules already, and %s lacks its own rules or exports; to drop those, add --discard-own-rules. Nothing was changed"
              .formatted(peer.peer(), program.name()));
    }
    return true;
  }

  /** It replaces only the rules that it read, or it might undo another change of them. */
  private static void upgrade(PeerClient peer) throws IOException {
    for (int tries = 1; ; tries++) {
      peer.awaitEarlierWrites();
      StandardUpgrade upgrade = plannedAt(peer);
      if (upgrade.isCurrent()) {
        Screen.say(
            peer.peer()
                + " has the newest standard rules already. Its own rules and exports stay.");
        return;
      }
      try {
        // Only relations that the release adds are newly exported: StandardUpgrade checks that.
        long version =
            new Source(UPGRADED, upgrade.text())
                .send(text -> peer.replaceRules(upgrade.installedText(), text, InstallFlag.WIDEN));
        Screen.say(
            "Installed the newest standard rules at %s, now at version %d. Its own rules and exports stay."
                .formatted(peer.peer(), version));
        return;
      } catch (RefusedException e) {
        if (e.status() != HTTP_CONFLICT || tries == MOST_TRIES) {
          throw e;
        }
      }
    }
  }

  private static StandardUpgrade plannedAt(PeerClient peer) throws IOException {
    String installed = peer.rules();
    if (!new ProgramText(installed).isBuiltOnStandardRules()) {
      throw Failure.badInput(
          "the rules of %s are not built on the standard ones; to replace them, run `peerlog rules standard | peerlog rules install --discard-own-rules -`"
              .formatted(peer.peer()));
    }
    return new StandardUpgrade(installed);
  }
}
