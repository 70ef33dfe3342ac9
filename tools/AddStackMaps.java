import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;

/**
 * Rewrites a jar's Java 5 classes in Java 8's format, with the same code. The ahead-of-time cache
 * leaves out classes that have no stack maps, and picocli's are such. See journal/command-start.md.
 */
void main(String[] args) throws Exception {
  Path jar = Path.of(args[0]);
  ClassTransform toJava8 =
      ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
          .andThen(
              (out, part) ->
                  out.with(
                      part instanceof ClassFileVersion
                          ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                          : part));
  try (var classes = new URLClassLoader(new URL[] {jar.toUri().toURL()});
      var contents = FileSystems.newFileSystem(jar);
      Stream<Path> files = Files.walk(contents.getPath("/"))) {
    var hierarchy = ClassHierarchyResolver.ofResourceParsing(classes);
    var format = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
    for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
      var model = format.parse(file);
      if (model.majorVersion() < ClassFile.JAVA_8_VERSION) {
        Files.write(file, format.transformClass(model, toJava8));
      }
    }
  }
}
