package org.peerlog.server.http.owner;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.TextNode;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.value.Text;
import org.peerlog.server.http.exchange.Call;

/** The stored relations as a program of their own, which is all that a loader sees of the rules. */
public final class DeclarationsRoute {
  private DeclarationsRoute() {}

  public static Future<?> serve(Call call) {
    String text = declarationsOf(call.latest().program());
    return call.exchange().reply("text/plain; charset=utf-8", Buffer.buffer(text));
  }

  private static String declarationsOf(Program program) {
    var text = new StringBuilder();
    for (Relation relation : program.relations()) {
      if (relation.declaration() instanceof Declaration declaration) {
        text.append(
            declaration.columns().stream()
                .map(DeclarationsRoute::source)
                .collect(joining(", ", ".decl " + relation.name() + "(", ").\n")));
      }
    }
    return text.toString();
  }

  private static String source(Declaration.Column column) {
    return column.byDefault() instanceof Text text
        ? column.name() + ": " + column.type() + " = " + TextNode.valueOf(text.toString())
        : column.toString();
  }
}
