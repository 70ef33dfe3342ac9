package org.peerlog.cli.input;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/**
 * Adds one NAME=VALUE to an option's map, exactly as it was typed. Picocli's own reading gives
 * quotes a meaning, and lets a second value replace the first.
 */
public final class NameValueOption implements IParameterConsumer {
  @Override
  public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
    String[] pair = (arguments.isEmpty() ? "" : arguments.pop()).split("=", 2);
    if (pair.length < 2) {
      throw new ParameterException(
          command.commandLine(), "`%s` is not %s".formatted(pair[0], option.paramLabel()));
    }
    var values = new LinkedHashMap<>(option.<Map<String, String>>getValue());
    if (values.put(pair[0], pair[1]) instanceof String first && !first.equals(pair[1])) {
      throw new ParameterException(command.commandLine(), pair[0] + " is given two values");
    }
    option.setValue(values);
  }
}
