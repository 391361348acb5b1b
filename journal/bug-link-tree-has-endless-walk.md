# A walk that follows links never finishes the tree of constant paths

- **Found by:** A tester (a model) who attacked [the path per task](bug-tasks-share-constant-path.md). 0.6.0 has no such tree.
- **Symptom:** `find -L` does not finish in the directory that `reproduce` makes for a container task. By reading, a task that follows links through `..` in a
  container, or through `/var/opt`, meets the same tree.
- **Cause:** Each of 11 levels has 15 links to one directory, so that every other task's path leads into the sandbox. That gives 16^11 paths without a cycle.
- **Open.** The tree stays, because one path for all tasks gave wrong results. The links could lie in directories that can be searched but not listed, which does not stop root.
- **Test:** `link_tree_of_reproduce_has_endless_walk`.
