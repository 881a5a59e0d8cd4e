"""The Kubernetes example fits Kubernetes' schemas, and its pods' arguments fit the program."""

import re
import subprocess

import kubernetes_validate
import pytest
import yaml
from harness.processes import LAKEPIN, REPOSITORY

OBJECTS = list(yaml.safe_load_all((REPOSITORY / "deploy" / "kubernetes.yaml").read_text()))
PODS = [each["spec"]["template"] for each in OBJECTS if "template" in each.get("spec", {})]


@pytest.mark.parametrize("release", ["1.35", "1.37"])
def test_every_object_fits_its_schema_and_an_unknown_field_does_not(release):
    for each in OBJECTS:
        kubernetes_validate.validate(each, release, strict=True)
        with pytest.raises(kubernetes_validate.ValidationError):
            kubernetes_validate.validate(each | {"replica": 3}, release, strict=True)


def test_every_service_selects_some_pods():
    labels = [pod["metadata"]["labels"].items() for pod in PODS]
    for service in (each for each in OBJECTS if each["kind"] == "Service"):
        assert any(service["spec"]["selector"].items() <= of_pod for of_pod in labels)


def test_the_arguments_name_only_known_flags_and_variables():
    for pod in PODS:
        (container,) = pod["spec"]["containers"]
        command, *arguments = container["args"]
        usage = subprocess.check_output([LAKEPIN, command, "--help"], text=True)
        assert {argument.partition("=")[0] for argument in arguments} <= set(usage.split())
        used = set(re.findall(r"\$\((\w+)\)", " ".join(arguments)))
        assert used == {variable["name"] for variable in container["env"]}
