package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"helm.sh/helm/v4/pkg/chart/common"
	"helm.sh/helm/v4/pkg/chart/common/util"
	"helm.sh/helm/v4/pkg/chart/v2/lint"
	"helm.sh/helm/v4/pkg/chart/v2/lint/support"
	"helm.sh/helm/v4/pkg/chart/v2/loader"
	"helm.sh/helm/v4/pkg/engine"
	apps "k8s.io/api/apps/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/dynamic/fake"
	"k8s.io/client-go/kubernetes/scheme"
)

// render returns what the release's chart would install, by the name of each template.
func render(values map[string]any, there ...runtime.Object) (map[string]string, error) {
	chart, err := loader.Load(built.dir + "/waybill-" + built.version + ".tgz")
	if err != nil {
		return nil, err
	}
	options := common.ReleaseOptions{Name: "waybill", Namespace: "parcels", IsInstall: true}
	all, err := util.ToRenderValues(chart, values, options, nil)
	if err != nil {
		return nil, err
	}
	return engine.RenderWithClientProvider(chart, all, installed(there))
}

// installed answers a chart's look-ups with these StatefulSets.
type installed []runtime.Object

func (sets installed) GetClientFor(_, _ string) (dynamic.NamespaceableResourceInterface, bool, error) {
	return fake.NewSimpleDynamicClient(scheme.Scheme, sets...).Resource(apps.SchemeGroupVersion.WithResource("statefulsets")), true, nil
}

// statefulSets reads every object strictly, by Kubernetes' own types, so a misspelt field fails.
func statefulSets(t *testing.T, rendered map[string]string) (sets []*apps.StatefulSet) {
	decoder := serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer()
	for name, text := range rendered {
		for document := range strings.SplitSeq(text, "\n---\n") {
			if !strings.HasSuffix(name, ".yaml") || strings.TrimSpace(document) == "" {
				continue
			}
			object, _, err := decoder.Decode([]byte(document), nil, nil)
			require.NoError(t, err, document)
			if set, ok := object.(*apps.StatefulSet); ok {
				sets = append(sets, set)
			}
		}
	}
	return sets
}

func TestChartPassesHelmsChecks(t *testing.T) {
	for zones, values := range map[int]map[string]any{
		3: {},
		4: {"zones": []any{"a", "b", "c", "d"}, "insecure": true, "extraArgs": []any{"--log-level=debug"}},
		5: {"zones": []any{"a", "b", "c", "d", "e"}, "replicas": 5, "storage": map[string]any{"className": "fast"}},
	} {
		for _, message := range lint.RunAll(chartDir, values, "parcels").Messages {
			require.Less(t, message.Severity, support.WarningSev, message.Error())
		}
		rendered, err := render(values)
		require.NoError(t, err)
		require.Len(t, statefulSets(t, rendered), zones)
	}
}

func TestChartWithoutTLSAnswersToTheNamesOfItsService(t *testing.T) {
	rendered, err := render(map[string]any{"insecure": true})
	require.NoError(t, err)
	require.Contains(t, statefulSets(t, rendered)[0].Spec.Template.Spec.Containers[0].Args,
		"--host-names=waybill.parcels.svc,waybill.parcels.svc.cluster.local")
}

func TestChartRefusesTooFewZones(t *testing.T) {
	_, err := render(map[string]any{"zones": []any{"a", "b"}})
	require.ErrorContains(t, err, "zones")
	_, err = render(map[string]any{"replicas": 5})
	require.ErrorContains(t, err, "a zone for each replica")
}

func TestChartReplacesOldPodsOnlyOnceAllAreGone(t *testing.T) {
	rendered, err := render(nil)
	require.NoError(t, err)
	set := statefulSets(t, rendered)[1]
	set.Namespace, set.Status.Replicas = "parcels", 1
	upgrade := func() error { _, err := render(nil, set); return err }
	require.NoError(t, upgrade(), "later upgrades roll")

	set.Annotations["waybill/peer-protocol"] = "2" // That of format 5.
	require.ErrorContains(t, upgrade(), "can't go pod by pod")
	set.Annotations = nil
	require.ErrorContains(t, upgrade(), "can't go pod by pod")
	*set.Spec.Replicas = 0
	require.ErrorContains(t, upgrade(), "can't go pod by pod", "its pod is still stopping")
	set.Status.Replicas = 0
	require.NoError(t, upgrade())
}

func TestChartRefusesANameThatWouldGetNoPod(t *testing.T) {
	longest := strings.Repeat("z", 52-len("waybill-"))
	_, err := render(map[string]any{"zones": []any{"a", "b", longest}})
	require.NoError(t, err)
	_, err = render(map[string]any{"zones": []any{"a", "b", longest + "z"}})
	require.ErrorContains(t, err, "over 52 characters")
}

func TestChartRefusesAValueThatItWouldIgnore(t *testing.T) {
	for name, values := range map[string]map[string]any{
		"shard":        {"shard": 16},
		"nodeSelector": {"nodeSelector": map[string]any{"disk": "fast"}},
		"storageClass": {"storage": map[string]any{"storageClass": "fast"}},
	} {
		_, err := render(values)
		require.ErrorContains(t, err, name)
	}
}
