package org.peerlog.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "report",
    description = "Make one printable page of an audit record.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The page was written, whatever the audit found.",
      "5:The record has been changed since it was made.",
      "2:The file is not a record."
    },
    footer = "%nThe page holds its record, so `peerlog verify --offline` can check it.")
public final class ReportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RECORD", description = "From --record, `monitor` or the console.")
  Path file = Path.of("");

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE.html",
      required = true,
      description = "Where to write the page.")
  Path output = Path.of("");

  @Override
  public Integer call() throws IOException {
    AuditRecord record = AuditRecord.read(file);
    if (Files.exists(output) && Files.isSameFile(file, output)) {
      throw Failure.badInput("the page would replace the record; give -o another file");
    }
    AuditRecord.save(output, ReportPage.of(record));
    Screen.note(
        "Wrote %s. %s".formatted(output, Conclusion.of(record).sentence())
            + record.warningOfDate()
            + record.warningOfVersions());
    return Exit.OK;
  }
}
