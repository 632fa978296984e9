"""Python imports this at start-up in every server process that `support.injection` configures."""

import os
import sys
import traceback

if "resource_tracker" not in " ".join(sys.orig_argv):
    try:
        import fault_points
        import planted_bugs
        import planted_release_bugs

        fault_points.install_hooks()
        if bug_name := os.environ.get("LAYERFAIR_TEST_BUG"):
            (vars(planted_bugs) | vars(planted_release_bugs))[f"plant_{bug_name}"]()
    except BaseException:
        # Python would only print a warning, and run the server without its hooks.
        traceback.print_exc()
        os._exit(1)
