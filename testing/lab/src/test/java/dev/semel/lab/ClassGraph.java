package dev.semel.lab;

import static java.util.stream.Collectors.joining;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Which top-level classes use which. A nested class counts as the class around it. */
final class ClassGraph {
  private final Map<JavaClass, Set<JavaClass>> uses = new HashMap<>();

  ClassGraph(JavaClasses classes) {
    for (JavaClass type : classes) {
      Set<JavaClass> used = uses.computeIfAbsent(outermost(type), _ -> new HashSet<>());
      type.getDirectDependenciesFromSelf().stream()
          .map(dependency -> outermost(dependency.getTargetClass().getBaseComponentType()))
          .filter(target -> classes.contain(target.getName()) && !target.equals(outermost(type)))
          .forEach(used::add);
    }
  }

  /** Each set of classes that can all reach one another, as its sorted simple names. */
  Set<String> cycles() {
    Map<JavaClass, Set<JavaClass>> reach = new HashMap<>();
    uses.keySet().forEach(type -> reach.put(type, reachableFrom(type)));
    Set<String> cycles = new TreeSet<>();
    reach.forEach(
        (type, reached) -> {
          if (reached.contains(type)) {
            cycles.add(
                reached.stream()
                    .filter(other -> reach.getOrDefault(other, Set.of()).contains(type))
                    .map(JavaClass::getSimpleName)
                    .sorted()
                    .collect(joining(" ")));
          }
        });
    return cycles;
  }

  private Set<JavaClass> reachableFrom(JavaClass start) {
    Set<JavaClass> reached = new HashSet<>();
    ArrayDeque<JavaClass> toVisit = new ArrayDeque<>(uses.get(start));
    while (!toVisit.isEmpty()) {
      JavaClass next = toVisit.remove();
      if (reached.add(next)) {
        toVisit.addAll(uses.getOrDefault(next, Set.of()));
      }
    }
    return reached;
  }

  private static JavaClass outermost(JavaClass type) {
    return type.getEnclosingClass().map(ClassGraph::outermost).orElse(type);
  }
}
