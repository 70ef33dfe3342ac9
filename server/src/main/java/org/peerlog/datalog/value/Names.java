package org.peerlog.datalog.value;

import java.util.regex.Pattern;

/** What may name a peer or a node. Such a name is safe in a path, a URL and a certificate. */
public final class Names {
  private static final Pattern FORM = Pattern.compile("[a-z][a-z0-9_-]{0,62}");

  private Names() {}

  public static boolean isValid(String name) {
    return FORM.matcher(name).matches();
  }
}
