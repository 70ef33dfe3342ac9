import com.google.googlejavaformat.java.Main;

/** Runs google-java-format over every source file: {@code check} or {@code fix}. */
void main(String[] args) throws IOException {
  boolean fix = args[0].equals("fix");
  var command = new ArrayList<>(fix ? List.of("-i") : List.of("-n", "--set-exit-if-changed"));
  try (var files = Files.walk(Path.of("."))) {
    files
        .map(Path::toString)
        .filter(name -> name.endsWith(".java") && name.contains("/src/"))
        .forEach(command::add);
  }
  if (!fix) {
    IO.println("Any file listed below is not formatted. Run tools/format to mend it.");
  }
  Main.main(command.toArray(String[]::new));
}
