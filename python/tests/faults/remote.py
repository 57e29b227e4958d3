"""The program of a `rig.Remote`. Each line of its input is a piece of code, in JSON."""

import json
import sys

import numpy as np

import reshard

names = {"np": np, "reshard": reshard}
for line in sys.stdin:
    *statements, expression = json.loads(line).split("\n")
    try:
        exec("\n".join(statements), names)
        answer = str(eval(expression, names))
    except reshard.Error as error:
        answer = f"{type(error).__name__}: {error}"
    print(json.dumps(answer), flush=True)
