# A test's lab has the name of one that a killed test left

**Mended.**

- **Found by** CI, which failed on a sound commit.
- **How it showed.** One of 440 lab tests ended at once with "lab test3860x0 already exists".
- **Cause.** A run of the tests had been killed with SIGKILL, and left four labs' folders. A name had only the process id, and the suite uses all 32,768 of those several times over.
- **Fix.** The name has a random part too, as the bench's has.
- **Test.** None: it is the tests' own support.
