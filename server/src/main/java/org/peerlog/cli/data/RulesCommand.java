package org.peerlog.cli.data;

import java.io.IOException;
import java.nio.file.Path;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.PeerClient;
import org.peerlog.client.StandardRules;
import org.peerlog.language.Program;
import org.peerlog.language.error.InvalidException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rules",
    description = "Get, check or install a peer's rules, or print the standard ones.",
    synopsisSubcommandLabel = "COMMAND")
public final class RulesCommand {
  private static final String FILE = "The whole program, or - for standard input.";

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
  void check(@Parameters(paramLabel = "FILE", description = FILE) Path file, @Mixin Target target)
      throws IOException {
    Source program = Source.read(file);
    try {
      Program.parseNew(program.text());
    } catch (InvalidException e) {
      var place = e.diagnostic().span();
      throw place == null
          ? Failure.badInput(program.name() + ": " + e.getMessage())
          : program.errorAt(place.line(), place.column(), e.diagnostic().message());
    }
    if (target.isGiven()) {
      PeerClient peer = target.connect();
      program.send(peer::checkRules);
      Screen.say("%s is valid, and can be installed at %s.".formatted(program.name(), peer.peer()));
    } else {
      Screen.say(program.name() + " is valid.");
    }
  }

  @Command(
      description = "Replace the peer's program. Its facts stay.",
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
      @Mixin Target target)
      throws IOException {
    Source program = Source.read(file);
    PeerClient peer = target.connect();
    long version = program.send(afresh ? peer::beginAfresh : peer::installRules);
    Screen.say(
        "Installed %s at %s, now at version %d.".formatted(program.name(), peer.peer(), version));
  }
}
