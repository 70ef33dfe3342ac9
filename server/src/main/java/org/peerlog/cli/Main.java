package org.peerlog.cli;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.peerlog.cli.access.DisclosuresCommand;
import org.peerlog.cli.access.ForgetCommand;
import org.peerlog.cli.access.TokenCommand;
import org.peerlog.cli.audit.DiffCommand;
import org.peerlog.cli.audit.ReportCommand;
import org.peerlog.cli.audit.VerifyCommand;
import org.peerlog.cli.backup.BackupCommand;
import org.peerlog.cli.backup.RestoreCommand;
import org.peerlog.cli.bills.ImportCommand;
import org.peerlog.cli.cluster.ClusterCommand;
import org.peerlog.cli.cluster.DemoCommand;
import org.peerlog.cli.cluster.NodeCommand;
import org.peerlog.cli.cluster.TrainCommand;
import org.peerlog.cli.cluster.UpgradeCommand;
import org.peerlog.cli.data.RulesCommand;
import org.peerlog.cli.feed.LoadCommand;
import org.peerlog.cli.feed.SyncCommand;
import org.peerlog.cli.input.Durations;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.membership.AuthorityCommand;
import org.peerlog.cli.membership.JoinCommand;
import org.peerlog.cli.membership.MemberCommand;
import org.peerlog.cli.membership.OwnerCommand;
import org.peerlog.cli.monitor.MonitorCommand;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.MemoryAlarm;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.query.AuditCommand;
import org.peerlog.cli.query.ExplainCommand;
import org.peerlog.cli.query.QueryCommand;
import org.peerlog.cli.query.RecallsCommand;
import org.peerlog.cli.query.ScreenCommand;
import org.peerlog.cli.query.ShellCommand;
import org.peerlog.cli.query.WhyCommand;
import org.peerlog.cli.status.StatusCommand;
import org.peerlog.client.Http;
import org.peerlog.datalog.release.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code peerlog} command. */
@Command(
    name = "peerlog",
    description = "Recursive queries over facts and rules owned by independent peers.",
    versionProvider = Main.Version.class,
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nNew here? Try `peerlog demo`. Every command has its own --help.")
public final class Main {
  /** One of ours, in either form, or a JWT. */
  private static final Pattern TOKEN = Pattern.compile("(pl[gr]_|eyJ)[\\w.-]{20,}");

  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          AuditCommand.class,
          RecallsCommand.class,
          ScreenCommand.class,
          MonitorCommand.class,
          QueryCommand.class,
          WhyCommand.class,
          ExplainCommand.class,
          ShellCommand.class,
          VerifyCommand.class,
          ReportCommand.class,
          DiffCommand.class,
          RulesCommand.class,
          SyncCommand.class,
          LoadCommand.class,
          ImportCommand.class,
          ForgetCommand.class,
          TokenCommand.class,
          DisclosuresCommand.class,
          StatusCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          UpgradeCommand.class,
          TrainCommand.class,
          JoinCommand.class,
          MemberCommand.class,
          OwnerCommand.class,
          AuthorityCommand.class,
          CompletionCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      order = Integer.MAX_VALUE,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    // Or numbers in files and replies would be written in the digits of the machine's language.
    Locale.setDefault(Locale.ROOT);
    if (Boolean.getBoolean("peerlog.brief")) {
      prepareToAsk();
    }
    MemoryAlarm.arm();
    int code = run(args);
    if (Screen.OUT.checkError()) {
      // Part of an answer on a full disk must not pass for all of it.
      code = new Failure(Exit.FAILED, "not all of the output could be written").report();
    }
    System.exit(code);
  }

  /** Other cores do this while the arguments are parsed. See journal/command-start.md. */
  private static void prepareToAsk() {
    // Picocli will look for a class that is not there, and that opens every jar.
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              var _ = Main.class.getResource("/opens-every-jar");
            });
    Http.prepare();
  }

  private static int run(String[] args) {
    try {
      List.of(args).forEach(Source::checkTyped);
      return commandLine(args.length == 0 ? "" : args[0]).execute(args);
    } catch (Failure | OutOfMemoryError e) {
      return Failure.of(e).report();
    }
  }

  /** Describing a command takes picocli a while, so it gets only the named one if there is one. */
  static CommandLine commandLine(String name) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    var root = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(root::addSubcommand);
    return root.setOut(Screen.OUT)
        .setErr(Screen.ERR)
        .setExpandAtFiles(false)
        // Or a part such as -hinge would ask for help, and exit with 0.
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(24)
        .registerConverter(Duration.class, Durations::parse)
        .setParameterExceptionHandler((e, _) -> misused(e))
        .setExecutionExceptionHandler((e, _, _) -> Failure.of(e).report());
  }

  private static int misused(ParameterException e) {
    CommandLine command = e.getCommandLine();
    if (e.getMessage() != null && e.getMessage().startsWith("Missing required subcommand")) {
      command.usage(Screen.ERR);
    } else {
      String message = String.valueOf(e.getMessage()).replace("option option", "option");
      // It may quote the arguments, and a job's errors end up in logs that many can read.
      Screen.note("peerlog: " + TOKEN.matcher(message).replaceAll("(a token)"));
      UnmatchedArgumentException.printSuggestions(e, Screen.ERR);
      Screen.note("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    }
    return Exit.BAD_INPUT;
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"peerlog " + Release.CURRENT.name()};
    }
  }
}
