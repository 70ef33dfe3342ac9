package org.peerlog.cli;

import org.peerlog.cli.output.Screen;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Print a script that makes Tab complete commands in bash or zsh.",
    footer = "%nUse it with:  source <(peerlog completion)")
final class CompletionCommand implements Runnable {
  @Override
  public void run() {
    Screen.say(AutoComplete.bash("peerlog", Main.commandLine("")));
  }
}
