package org.peerlog.cli.output;

import java.io.StringWriter;
import java.io.Writer;
import org.peerlog.cli.output.Screen.StandardStream;

/** Keeps what commands print, until it is closed. */
public final class CapturedScreen implements AutoCloseable {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();
  private final Writer formerOut = ((StandardStream) Screen.OUT).divert(out);
  private final Writer formerErr = ((StandardStream) Screen.ERR).divert(err);

  public String out() {
    return out.toString();
  }

  public String err() {
    return err.toString();
  }

  @Override
  public void close() {
    var _ = ((StandardStream) Screen.OUT).divert(formerOut);
    var _ = ((StandardStream) Screen.ERR).divert(formerErr);
  }
}
