package org.peerlog.cli.data;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import me.tongfei.progressbar.wrapped.ProgressBarWrappedInputStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;
import org.peerlog.client.StandardRules;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Declaration;
import org.peerlog.store.entry.FactRows;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description = {
      "Add the rows of CSV files to a peer's facts.",
      "A file's header lists its relation's columns. Loading a file twice is harmless.",
      "Files of the standard relations are checked first, and a mistake in one stops them all."
    },
    abbreviateSynopsis = true,
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  peerlog load --cluster DIR --at acme part.csv bom.csv")
public final class LoadCommand implements Callable<Integer> {
  private static final long WORTH_A_BAR_BYTES = 5_000_000;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "Each goes to the relation of its name: bom.csv to bom. Use - for standard input.")
  List<Path> files = List.of();

  @Option(
      names = "--into",
      paramLabel = "RELATION",
      order = 1,
      description = "Load into this relation instead.")
  @Nullable String relation;

  // It loads a file that would be refused. It is off because a padded identifier matches nothing,
  // and equal lines become one fact, which lowers a total. Use it if the file really means them.
  // What it saves was not measured; the search for equal lines took 20 s for 20 million. See
  // journal/defaults-and-imports.md.
  @Option(
      names = "--force",
      order = 2,
      description = "Load padded or blank identifiers, and equal lines of a bill, as they are.")
  boolean force;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    files.forEach(this::checkUsable);
    PeerClient peer = target.connect();
    Map<Path, Path> copies = check(peer);
    NewPeer.prepare(peer, files.stream().map(this::relationOf).toList());
    for (Path file : files) {
      try {
        PeerClient.Loaded loaded = load(peer, relationOf(file), copies.getOrDefault(file, file));
        Screen.say(
            "Loaded %s into %s at %s, now at version %d."
                .formatted(
                    Screen.count(loaded.rows(), "row"),
                    relationOf(file),
                    peer.peer(),
                    loaded.version()));
      } catch (IOException e) {
        throw explain(file, e);
      }
    }
    return Exit.OK;
  }

  /** A pipe can be read only once, so this returns a temporary copy of each that it has checked. */
  private Map<Path, Path> check(PeerClient peer) throws IOException {
    Program rules = NewPeer.rules(peer);
    var checks = new FileChecks();
    Map<Path, Path> copies = new HashMap<>();
    for (Path file : files) {
      Declaration declaration = FactRows.declaration(rules, relationOf(file));
      if (declaration == null) {
        throw Failure.badInput(
            "%s: %s has no stored relation `%s`; nothing was loaded. Rename the file, or use --into."
                .formatted(file, peer.peer(), relationOf(file)));
      }
      if (StandardRules.RELATIONS.contains(relationOf(file))) {
        if (isStandardInput(file) || !Files.isRegularFile(file)) {
          Path copy = Files.createTempFile("peerlog-load", null);
          copy.toFile().deleteOnExit();
          try (InputStream in = opener(file).get();
              OutputStream out = Files.newOutputStream(copy)) {
            in.transferTo(out);
          }
          copies.put(file, copy);
        }
        checks.check(file.toString(), copies.getOrDefault(file, file), declaration.columns());
      }
    }
    checks.conclude(force);
    return copies;
  }

  private void checkUsable(Path file) {
    if (isStandardInput(file) && relation == null) {
      throw Failure.badInput("say which relation standard input is for, with --into RELATION");
    }
    if (!isStandardInput(file) && (!Files.isReadable(file) || Files.isDirectory(file))) {
      throw Failure.badInput(file + " is not a file that can be read; nothing was loaded");
    }
  }

  private static PeerClient.Loaded load(PeerClient peer, String relation, Path file)
      throws IOException {
    if (!Screen.errIsTerminal()
        || !Files.isRegularFile(file)
        || Files.size(file) < WORTH_A_BAR_BYTES) {
      return peer.load(relation, opener(file));
    }
    try (ProgressBar bar =
        new ProgressBarBuilder()
            .setTaskName(String.valueOf(file.getFileName()))
            .setInitialMax(Files.size(file))
            .setUnit(" MB", 1_000_000)
            .setStyle(ProgressBarStyle.ASCII)
            .setUpdateIntervalMillis(200)
            .showSpeed()
            .clearDisplayOnFinish()
            .build()) {
      Supplier<InputStream> opener = opener(file);
      return peer.load(
          relation, () -> new ProgressBarWrappedInputStream(opener.get(), bar.stepTo(0)));
    }
  }

  /** A pipe can be read only once. Sending what is left of it would silently lose rows. */
  private static Supplier<InputStream> opener(Path file) {
    var opened = new AtomicBoolean();
    return () -> {
      try {
        if (opened.getAndSet(true) && !Files.isRegularFile(file)) {
          throw new IOException("a pipe can't be sent a second time; give the primary's address");
        }
        return isStandardInput(file) ? System.in : Files.newInputStream(file);
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    };
  }

  private static Failure explain(Path file, IOException problem) {
    if (!(problem instanceof RefusedException refusal) || refusal.status() >= 500) {
      return new Failure(
          Exit.FAILED,
          "%s: %s\nSome of its rows may have been saved. It is safe to load it again."
              .formatted(file, problem.getMessage()));
    }
    if (refusal.rowsSaved().isEmpty()) {
      return Failure.of(refusal);
    }
    int exitCode = Failure.of(refusal).exitCode();
    return new Failure(
        exitCode,
        "%s%s: %s\n%s saved before that. %s"
            .formatted(
                file,
                refusal.line().isPresent() ? ":" + refusal.line().getAsLong() : "",
                refusal.getMessage(),
                Screen.count(refusal.rowsSaved().getAsLong(), "row"),
                exitCode == Exit.BAD_INPUT
                    ? "Fix the file and load it again."
                    : "It is safe to load it again."));
  }

  private String relationOf(Path file) {
    return relation != null
        ? relation
        : String.valueOf(file.getFileName()).replaceFirst("\\..*", "");
  }

  private static boolean isStandardInput(Path file) {
    return file.toString().equals("-");
  }
}
