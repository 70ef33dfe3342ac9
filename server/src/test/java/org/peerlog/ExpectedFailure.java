package org.peerlog;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Runs the tests that are marked {@link KnownBug}, and prints how each ended. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    Method method = call.getExecutable();
    String test =
        method.getDeclaringClass().getSimpleName()
            + "."
            + method.getName()
            + (call.getArguments().isEmpty() ? "" : call.getArguments());
    System.out.println(run(method.getAnnotation(KnownBug.class).id(), test, invocation::proceed));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, call, context);
  }

  /** Returns the report. CI repeats each line that begins with ATTENTION at the end of its log. */
  static String run(String bug, String test, Executable body) throws Throwable {
    try {
      body.execute();
    } catch (AssertionError failure) {
      String message = String.valueOf(failure.getMessage()).strip().replaceAll("\\s+", " ");
      return "%s is open, and fails as expected: %s: %.400s".formatted(bug, test, message);
    }
    return "ATTENTION: %s is open, but its test PASSED: %s".formatted(bug, test);
  }
}
