"""`layerfair scorer`."""

from dataclasses import asdict
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from layerfair._support.files import replace_file
from layerfair.cli.output import print_json
from layerfair.cli.session_options import AsJson, ModelName
from layerfair.cli.worker import create_module
from layerfair.errors import ConfigurationError
from layerfair.protocol.models import DEFAULT_MODEL

if TYPE_CHECKING:
    from layerfair.tables import Preprocessing

app = typer.Typer(no_args_is_help=True, help="Build and run a member's ONNX scorer of tables.")

_PREPROCESSING_NAME = "preprocessing.json"
ScorerPath = Annotated[Path, typer.Argument(metavar="SCORER", dir_okay=False)]
Decimal = Annotated[str | None, typer.Option(help="The decimal mark, if it is ambiguous.")]
Encoding = Annotated[str, typer.Option(help="Of the CSV files.")]
OptionalColumns = Annotated[
    list[str] | None,
    typer.Option(
        "--optional-column", help="A column that may have no number or no published category."
    ),
]


def _get_preprocessing(attachments: dict[str, bytes]) -> "Preprocessing":
    from layerfair.tables import Preprocessing

    if _PREPROCESSING_NAME not in attachments:
        raise ConfigurationError(
            f"the release has no attachment {_PREPROCESSING_NAME}, which `layerfair statistics "
            "export` writes; for other inputs, use layerfair.torch.update_scorer"
        )
    return Preprocessing.from_json(attachments[_PREPROCESSING_NAME])


@app.command("update")
def update_scorer_file(
    path: ScorerPath,
    kit: Annotated[Path, typer.Option(envvar="LAYERFAIR_KIT", help="The member's kit.")],
    module: Annotated[
        str,
        typer.Option(metavar="MODULE:NAME", help="A class or function that returns the model."),
    ],
    training_path: Annotated[Path, typer.Option("--training", help="The table to refit on.")],
    validation_path: Annotated[
        Path, typer.Option("--validation", help="A table that no training has used.")
    ],
    label_column: Annotated[str, typer.Option("--label", help="The column of class indexes.")],
    baseline_column: Annotated[
        str | None,
        typer.Option("--baseline", help="A column of --validation with your own model's scores."),
    ] = None,
    alert_rate: Annotated[float | None, typer.Option(show_default="the deployment's")] = None,
    refit: Annotated[bool, typer.Option(help="Refit the last layer.")] = True,
    local_tensors: Annotated[
        list[str] | None, typer.Option("--local-tensor", help="A pattern, as in the member loop.")
    ] = None,
    state_directory: Annotated[Path | None, typer.Option(show_default="KIT/state")] = None,
    optional_columns: OptionalColumns = None,
    decimal: Decimal = None,
    encoding: Encoding = "utf-8",
    model_name: ModelName = DEFAULT_MODEL,
    as_json: AsJson = False,
) -> None:
    """Replace SCORER with one of the current release, unless that is clearly worse."""
    if not find_spec("torch"):
        raise ConfigurationError("building a scorer needs PyTorch; install layerfair[torch]")
    from layerfair.tables.reading import get_complete_column, read_columns
    from layerfair.torch.scorer import update_scorer

    # `preprocess` requires the same names, and only one sheet may have them, so the rows agree.
    validation_names, baseline = [label_column], None
    if baseline_column:
        validation_names.append(baseline_column)
        columns = read_columns(
            validation_path, validation_names, decimal=decimal, encoding=encoding
        )
        baseline = get_complete_column(validation_path, columns, baseline_column)

    def preprocess(table_path: Path, attachments: dict[str, bytes]) -> tuple[Any, Any]:
        names = validation_names if table_path == validation_path else [label_column]
        features, columns = _get_preprocessing(attachments).read_features(
            table_path, names, (), optional_columns or (), decimal, encoding
        )
        return features, get_complete_column(table_path, columns, label_column)

    report = update_scorer(
        kit,
        create_module("--module", module),
        path,
        training_path,
        validation_path,
        preprocess=preprocess,
        baseline=baseline,
        refit=refit,
        alert_rate=alert_rate,
        local_tensors=local_tensors or (),
        state_directory=state_directory,
        model_name=model_name,
    )
    if as_json:
        print_json(asdict(report))
    else:
        typer.echo(report)


@app.command("score")
def score_table(
    path: ScorerPath,
    table_path: Annotated[Path, typer.Argument(metavar="TABLE", help="A CSV or .xlsx file.")],
    output_path: Annotated[
        Path, typer.Option("--output", "-o", dir_okay=False, help="The CSV or .xlsx file to write.")
    ],
    id_column: Annotated[str | None, typer.Option(help="A column to copy to the output.")] = None,
    optional_columns: OptionalColumns = None,
    decimal: Decimal = None,
    encoding: Encoding = "utf-8",
) -> None:
    """Write the calibrated probabilities and the alert of each row, in the table's order."""
    from layerfair.scoring import Scorer

    if output_path.exists() and any(map(output_path.samefile, (path, table_path))):
        raise ConfigurationError(f"--output {output_path} is also an input")
    scorer = Scorer(path)
    features, columns = _get_preprocessing(scorer.attachments).read_features(
        table_path, (), [id_column] if id_column else (), optional_columns or (), decimal, encoding
    )
    outputs = scorer.score_rows(features)
    import pandas as pd  # `read_features` has reported its absence.

    from layerfair.tables.identifiers import encode_results

    table = pd.DataFrame(outputs["probabilities"]).add_prefix("probability_")
    if "alert" in outputs:
        table = pd.DataFrame({"probability": table["probability_1"], "alert": 1 * outputs["alert"]})
    if id_column:
        table.insert(0, id_column, columns.texts[id_column], allow_duplicates=True)
    replace_file(output_path, encode_results(table, output_path.suffix))
    typer.echo(f"Wrote the scores of {len(table)} rows to {output_path}.")
